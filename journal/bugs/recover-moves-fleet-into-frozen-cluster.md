# A recovery moved the whole fleet into a frozen cluster

Found by an independent test of the fixes of `recover` (`recover_moves_fleet_into_frozen_cluster`). A
training cluster with 2 survivors ended, and nothing trained afterwards.

**Cause.** [Keeping the frozen cluster](recover-drops-frozen-cluster.md) left one to merge into. No
survey splits a frozen cluster.

**Fix.** A recovered cluster also stays while no other can train.

**Test.** `test_a_recovered_cluster_ends_only_if_it_can_return_or_was_resumed` in
`tests/clustering/test_small_cluster_removal.py`.
