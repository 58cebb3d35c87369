# A recovery merged a resumed cluster into a frozen one

Found by an independent test of the later fixes of `recover`
(`recover_merges_resumed_cluster_into_frozen_one`). It had been resumed before the loss.

**Cause.** [The rule for a resumed cluster](resumed-cluster-keeps-waiting-after-recover.md) could not
tell when that happened.

**Fix.** Only the epoch of the resume ends the wait.

**Test.** `test_a_recovered_cluster_ends_only_if_it_can_return_or_was_resumed` in
`tests/clustering/test_small_cluster_removal.py`.
