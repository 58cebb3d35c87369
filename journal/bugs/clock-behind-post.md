# Under a clock that was behind, one post hid every device's readings

**Found by.** An independent test of forecasts, with `null_post_hides_readings_after_clock_reset`,
`backfill_after_clock_reset_hides_readings`.

**Symptom.** With the node's clock three days behind, one device's null or backfill moved every origin back by
three days, with `stale: false`.

**Cause.** Any entry near or after the node's clock counted as proof that the clock was right, for all
devices.

**Fix.** The node's bound on the clock only grows. Each device records its own correction, and only for a
current load that is no retry, while it has readings ahead. Its readings from before the correction then count
only once the clock reaches them, which also ends the origin's lead of an hour.

**Cost.** Until the clock passes the bound, each post of such a device writes one more row. If the clock is
wrong and a device corrects its own reading for just that hour, its later readings are still set aside, as its
`reason` says: nothing distinguishes that from a corrected clock.

**Test.** `test_a_post_under_a_clock_that_is_behind_hides_no_reading` and the test after it in
`tests/node/test_reading_writer.py`.

## A late load for the hour of the wrong clock

The device's later readings stay set aside until the clock is right. No rule on posts and clock values can fix that:
`test_continuous_readings_outrank_the_clock_until_a_current_post` and `test_a_clock_correction_outlasts_an_outage`
have the same kind of input, and need the opposite result.

- Letting a correction expire without a second post [was tried, and undone](clock-correction-expires.md).
- Waiting for a second post, or deleting corrections altogether, leaves the origin in the future after every real
  correction. Those are likelier than a late load for just the hour that a wrong clock shows.

It is a limit in docs/concepts/guarantees.md, which `test_a_late_load_for_the_hour_of_a_wrong_clock_counts_as_a_correction` asserts.

**Later.** [The sender's clock tells the two apart](late-load-under-slow-clock.md).
