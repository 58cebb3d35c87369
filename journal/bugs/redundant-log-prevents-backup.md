# A damaged log that the node tolerates prevented a backup

**Found by** an independent test, as a lead. There is no script.

**Symptom.** After a flipped bit in `readings.sqlite-wal`, `backup` exited 2, although the database held every commit.

**Cause.** Only [the start](redundant-log-prevents-start.md) dropped a redundant log.

**Fix.** A backup drops it from its copy too, unless the database changed while it was copied. Such a copy can mix pages of
several commits, so it is still refused.

**Test.** `test_a_damaged_redundant_log_does_not_prevent_a_backup` in `tests/operations/test_backup.py`.
