# A resumed cluster of one member kept waiting

Found by an independent test of the fixes of `recover` (`resumed_cluster_keeps_waiting_after_recover`).
The rest of the fleet was frozen.

**Cause.** A small cluster that is not frozen ended only in a survey, and a frozen fleet holds none.

**Fix.** There it ends once a device needs a version.

**Test.** `test_a_recovered_cluster_ends_only_if_it_can_return_or_was_resumed` in
`tests/clustering/test_small_cluster_removal.py`.
