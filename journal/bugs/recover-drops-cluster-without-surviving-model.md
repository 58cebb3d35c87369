# A recovery dropped a cluster without a surviving model

Found by an independent test of the later fixes of `recover`
(`recover_drops_cluster_without_surviving_model`). Its members stayed on another cluster's frozen model.

**Cause.** Only a cluster with a model waited for its lost members.

**Fix.** Any cluster without a version does, unless a survey could restore it.

**Test.** `test_a_recovered_cluster_ends_only_if_it_can_return_or_was_resumed` in
`tests/clustering/test_small_cluster_removal.py`.
