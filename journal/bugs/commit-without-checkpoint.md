# Posts during a backup or on a full disk were only in the log

**Found by** a review of [the fix for truncated logs](truncated-log.md). There is no script.

**Symptom.** Such a post got 200, and was lost if `readings.sqlite-wal` was then truncated.

**Cause.** A backup paused the checkpoints, and a commit was acknowledged although its checkpoint had failed.

**Fix.** No commit of readings is acknowledged without its checkpoint.

- A copy needs only that the log is not restarted, since the log overrides every page that a checkpoint changes. A backup
  now pauses only the restarts.
- The database's new pages are reserved inside the transaction, so a full disk refuses the commit as a whole.
- If the checkpoint fails all the same, as on a full copy-on-write file system or after a failed fsync, a second commit
  restores the previous rows, and the post gets 503. If that commit fails too, the response says that the readings may be
  in use after a restart. Later writes first repeat the checkpoint, so the log does not grow.

**Rejected.** Cutting the commit off the log: the failed checkpoint may have written some of its pages.

**Cost.** A commit of readings first reads the rows that it replaces. A full disk refuses the few posts that fitted into
the log only.

**Later.** An [interrupted checkpoint](interrupted-checkpoint.md) still depended on the log.

**Test.** The last three tests of `tests/node/test_checkpoints.py`. The copy-on-write case is simulated by failing SQLite's
writes.
