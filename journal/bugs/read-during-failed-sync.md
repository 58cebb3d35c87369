# A read during a failing fsync stopped the node

**Found by** a review of storage, as a lead without a script.

**Symptom.** The read raised `CorruptStoreError`, for which a node exits with code 4, although the store was intact.

**Cause.** After a checkpoint, SQLite reads its pages from the database file, and a failing fsync can discard them. Reads
switched to the log only once that fsync had returned.

**Fix.** Reads use the log from the start of each checkpoint until its fsync succeeds. A lock lets the switch happen only
between two statements.

**Cost.** A commit waits for the statement that is being read. No read waits for the disk.

**Test.** `test_a_read_during_a_failing_sync_sees_no_discarded_page` in `tests/node/test_checkpoints.py`.
