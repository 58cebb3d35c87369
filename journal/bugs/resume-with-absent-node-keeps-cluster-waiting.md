# A resume during an outage did not end a cluster's wait

Found by an independent test of the later fixes (`resume_with_absent_node_keeps_cluster_waiting`). Its
member never served a version.

**Cause.** [Only the epoch of the resume](recover-merges-resumed-cluster-into-frozen-one.md) could end
the cluster, and it lacked the voters for a repartition.

**Fix.** Any later epoch can, if a resume names the cluster's present identifier.

**Test.** `test_a_recovered_cluster_ends_only_if_it_can_return_or_was_resumed` in
`tests/clustering/test_small_cluster_removal.py`.
