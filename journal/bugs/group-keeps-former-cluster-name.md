# A group kept the former identifier of a renamed cluster

**Found by** an independent test of the dashboard.

**Symptom.** After a change of `horizon` or `model`, or a recovery, `group_id` named a cluster that had ended, for up to 6 weeks.

**Cause.** The entry of the new identifier tied with that of the former one, which stayed in every catalog until it expired.

**Fix.** Two entries with one region, cluster number and size class describe one cluster, and the younger one stays.

**Open.** If the cluster also falls below a power of two, the former entry stays until it expires. A smaller entry that loses its group travels no further, so replacing the former one
there would only make the regions disagree, as `test_regions_agree_after_the_naming_cluster_has_shrunk` shows for one identifier. The entry of a cluster that a merge has ended also stays until then.

**Tests.** `test_no_group_keeps_the_former_identifier_of_a_renamed_cluster`, with an expected failure for the open case.

**Cost.** No bytes. A region whose proposer runs 0.5.0 keeps the former name until it is upgraded.
