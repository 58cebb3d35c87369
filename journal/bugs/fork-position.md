# A rejoin deleted versions from before the fork

**Found by** an independent test of the operator's tools: `rejoin_deletes_versions_before_fork`.

**Symptom.** After 33 changes of proposer, halted nodes listed none of the 12 versions before the fork, and the repair
deleted them.

**Cause.** Without a shared proposer segment, the fork's position fell back to a lower bound, the last common restart.

**Fix.** Old disks fork the chain with a gap, so the position is the first gap that only one side lists. The lower bound
remains where the lists show a fork by copies: that gap is the resolution, or the proposers already differ before it.

**Cost.** For a fork by copies that is older than the list of proposers, no list holds the position; see
[unreported-forks.md](unreported-forks.md).

**Test.** `test_a_fork_by_old_disks_is_located_after_many_proposers_or_restarts` in `tests/consensus/test_forks.py`.
The script also waits for `/readyz` after each node, which now stays 503 while the other witnesses are halted. With that
wait only after the last node, it passed 8 of 8 runs.
`test_a_rejoin_keeps_the_versions_before_a_fork_that_is_many_proposers_old` in `tests/operations/test_forks.py` does the
same on real nodes, and fails on release 0.3.0.
