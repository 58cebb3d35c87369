# A duplicated collect answer counted its members twice

**Found by** seed 14 of `test_safety_does_not_depend_on_reliable_delivery`, which duplicates messages above the link layer. It has no script.

**Symptom.** A cluster of 7 got a version with 3 members.

**Cause.** Votes are sets, but a cluster's member count is a sum.

**Fix.** A relay ignores an answer with sums whose voters it already has from that child.

**Limit.** Sums that travel without votes, and the counts of the cluster-tree modes, still rely on the link layer, which removes all duplicates.
