# A power loss with a truncated log made a node an unnoticed old disk

**Found by** a review of [the fix for truncated logs](truncated-log.md). There is no script.

**Symptom.** With an emptied `state.sqlite-wal` and a counter file that had not reached the disk, the node started
without a log line, and voted although it had forgotten votes.

**Cause.** The counter file was not synced, and a damaged one counted as "no commit is lost".

**Fix.** A commit of the state returns only after its counter is synced. The file is created atomically, so an invalid one
is always damage, and the node then rejoins as from a backup.

**Tried.** Treating an absent counter in the same way. A `state.sqlite` that `recover` converts elsewhere is moved back
without it, and its fleet then had no quorum.

**Rejected.** Syncing the log and the counter concurrently: after an ordinary power loss the counter could lead, and intact
disks would vote as empty.

**Cost.** Two fsyncs per commit of the state instead of one.

**Test.** `test_a_commit_of_the_state_syncs_the_log_and_then_the_counter` in `tests/node/test_checkpoints.py`, and
`test_a_state_whose_log_is_truncated_after_a_power_loss_votes_as_empty` in `tests/node/test_store_crashes.py`.
