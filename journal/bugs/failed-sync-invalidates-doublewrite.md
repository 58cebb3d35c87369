# A failing fsync invalidated the doublewrite file

**Found by** an independent test of [that file](interrupted-checkpoint.md) (`failed_sync_invalidates_doublewrite`).

**Symptom.** After failing fsyncs and a truncated log, 768 of 4,608 acknowledged readings were lost.

**Cause.** The revert saved the failed commit's cached pages as the old ones. The disk still held sectors from before
that commit, so the file seemed to belong to another database.

**Fix.** Until the database is synced, the file keeps its earlier records, and a sector may match any of them.

**Cost.** None.

**Test.** `test_a_failing_sync_and_its_revert_survive_a_truncated_log`.
