# A cluster of two stayed paused although every epoch surveyed the fleet

**Found by** an independent test of clustering, as a suspicion without a script. The simulator confirmed it.

**Symptom.** Revocations left 2 members in a cluster, which never trained again.

**Cause.** A third signature was nearest to that cluster, so each survey found the partition fitting. Hysteresis kept that
device in another cluster.

**Fix.** If a survey keeps a cluster whose members all answer and are fewer than 3, the proposer removes it, as it does
[a frozen one](frozen-small-cluster.md).

**Cost.** The two members change to another cluster's model.

**Test.** `test_a_cluster_of_two_ends_although_a_third_signature_is_nearest_to_it` in `tests/simulator/test_small_clusters.py`.
