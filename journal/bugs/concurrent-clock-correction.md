# A concurrent backfill hid a reading after a clock correction

**Found by.** An independent test of the fix in [clock-behind-post.md](clock-behind-post.md), with
`concurrent_backfill_hides_reading_after_clock_correction`.

**Symptom.** A reading 5 minutes ahead was acknowledged, but unused until the clock reached it.

**Cause.** The backfill built its row from the committed correction, and so overwrote that of the commit in
progress.

**Fix.** A row also includes the last one that was submitted.

**Cost.** None.

**Test.** `test_a_concurrent_backfill_after_a_correction_hides_no_reading` in
`tests/node/test_reading_writer.py`.
