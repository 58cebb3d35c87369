# Two survivors were never merged during a freeze

**Found by** two independent tests on real nodes.

**Symptom.** After `recover --destroyed` left a cluster with 2 members, they served no version while it or any other cluster was frozen.

**Cause.** The planner kept a small cluster at round 0, because lost members may rejoin after `recover` on the disks. It inferred that from the round alone. Revoked members never rejoin.

**Fix.** The cluster waits only while the member table has a former member of it that is not revoked. If all larger clusters are frozen, it needs no survey either, which
may find no signature at all (campaign seed 11339).

**Tests.** `test_a_cluster_with_two_survivors_is_merged_during_a_freeze`. The campaign's storms now also hit frozen clusters, and every survivor must serve before the freeze ends.

**Cost.** None.
