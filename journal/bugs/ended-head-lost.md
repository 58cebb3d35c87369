# Disk replacements lost an ended cluster's last version

**Found by** an independent test of disk replacement: `last_version_of_ended_cluster_is_lost`.

**Symptom.** Two witnesses of a head were cut off, all other nodes restarted, and the next epoch ended the cluster. All nodes stayed
ready while the three witnesses' disks were replaced.

**Cause.** The [final round](ended-cluster-readiness.md) omitted a head that no connected node reported. Other nodes knew of its
save only in memory.

**Fix.** The final round is always the head's. The nodes' memory of announced rounds is deleted. Writing that memory to disk was
rejected on paper: an announcement can be lost, and those disks can be replaced too.

**Cost.** If a cluster ends just after an interrupted certification, no witness has its last round. Blank devices, and the proposer
after a revocation, then stay unready until all voters have answered one round. No connected node can tell that from absent witnesses.

**Test.** `test_a_blank_witness_is_unready_for_a_head_that_ended_after_all_nodes_restarted` in `tests/rounds/test_head_coverage.py`.
