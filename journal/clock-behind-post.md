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

That cost lasted until the clock was right, with `stale: false`. A correction now expires after 130 minutes (two
steps and 10 minutes at coarser steps), unless the device posts a newer current load at least 10 minutes after
the first. Its row gained that time; shorter rows count as confirmed.

Until then the later readings stay set aside. That part has no fix:
`test_continuous_readings_outrank_the_clock_until_a_current_post` has the same kind of posts and clock values,
and needs the opposite result. Waiting for a second post would leave the origin in the future after every real
correction.

`test_a_late_load_for_the_hour_of_a_wrong_clock_hides_no_reading` passes after the expiry, and is expected to
fail before it.
