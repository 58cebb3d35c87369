# A damaged redundant log prevented the start

**Found by** an independent test of storage (`damaged_redundant_log_prevents_start`). After a kill and one flipped bit
in the log, a node on a 70% full disk exited 3 at every start, although `readings.sqlite` held every commit.

**Cause.** Any damage to the log started a repair, which copies the whole store, even if it then uses no frame.

**Fix.** Such a log of readings is copied aside if space allows, and removed once the database is synced. The database
is then verified as usual, and the commit counter still reports lost commits. `state.sqlite` is still repaired, since
an interrupted checkpoint can leave votes of different commits.

**Cost.** On a full disk, no copy of the damaged log is kept.

**Test.** `test_a_damaged_redundant_log_needs_no_free_space` in `tests/node/test_checkpoints.py`.
