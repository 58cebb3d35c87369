# A fleet that was resumed cluster by cluster was never repartitioned

**Found by** an independent test of fleet control (`resumed_clusters_are_never_repartitioned`).

**Symptom.** After `fleet freeze` and `fleet resume --cluster` of every cluster, a new kind of load stayed in the former clusters.

**Cause.** The policy remained a freeze of the fleet with an exception for each cluster. Also, a survey during a freeze was
discarded, but its outliers no longer counted as new.

**Fix.** The proposer ends the fleet's freeze when no cluster is frozen, and a frozen fleet is not surveyed. Only allowing the
repartition would have created frozen clusters without a model.

**Cost.** None.

**Test.** `test_a_fleet_that_is_resumed_cluster_by_cluster_is_repartitioned` in `tests/simulator/test_small_clusters.py`.
