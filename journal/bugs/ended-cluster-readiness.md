# A blank witness was ready without the versions of an ended cluster

**Found by** a review of [the readiness of blank witnesses](readiness-of-blank-witnesses.md). It has no script.

**Symptom.** After a change of `horizon` or a merge, all other disks were replaced. A blank witness of the former cluster then
answered 200 while its two peers were cut off, and so allowed the replacement of a last copy.

**Cause.** An ended cluster has no head. Only the disks that saw it end knew that its rounds exist.

**Fix.** Each epoch record lists the last round of every ended cluster, so a blank device gets it with the head. The proposer
raises it to whatever a collect wave reports, which also fills the list in an upgraded fleet.

At first, the ended head itself entered the list only once a node reported it. That [lost versions](ended-head-lost.md).

**Cost.** About 8 bytes per ended cluster in each stored record (computed). Records travel as deltas.

**Tests.** `test_a_blank_witness_of_an_ended_cluster_is_unready_after_all_other_disks_were_replaced` and
`test_an_ended_head_is_expected_whether_or_not_a_node_has_reported_it` in `tests/rounds/test_replica_replacement.py`.
