# A restarted member of a frozen cluster of two never served

**Found by** an independent test of fleet control (`frozen_cluster_below_three_members`).

**Symptom.** Revocations left 2 members in a cluster of a frozen fleet. One restarted and served nothing until the resume,
while its request for a version made every other cluster commit one in each epoch.

**Cause.** A version needs 3 members, and a freeze forbids the survey that merges a smaller cluster.

**Fix.** Once a device needs a version, the proposer plans the same partition without such clusters. The others keep their
landmarks and models. A version from 2 members could never be saved, so the cluster cannot continue.

**Cost.** The two members change to another cluster's frozen model.

**Test.** `test_a_frozen_cluster_of_two_is_merged_once_a_member_needs_a_version` in `tests/simulator/test_small_clusters.py`.
