# A repeated recovery made voters of lost nodes

**Found by** an independent test of the operator's tools: `repeated_recover_makes_lost_nodes_voters`.

**Symptom.** The second run's roster had all 24 devices instead of the 8 survivors, and no quorum.

**Cause.** Unused directories of `init` were recognized by epoch 0, which the first run removed.

**Fix.** A directory without an epoch counts only if a node has run on it, which creates its readings store.

**Cost.** None.

**Test.** `test_a_repeated_recovery_makes_no_voters_of_unused_directories` in `tests/admin/test_stale_state.py`.
