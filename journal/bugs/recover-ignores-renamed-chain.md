# `recover` ignored the models from before a `recover --destroyed`

**Found by** an independent test of recovery on real nodes.

**Symptom.** It said "none survived" for a cluster whose versions were on the given disks, and refused them in `--train-from`.

**Cause.** It followed a renamed cluster only through the operator's list of generations, which lacks those of `--destroyed`.

**Fix.** It also takes the former clusters with the same number from the surviving records, unless a change of settings has ended their models.

**Test.** `test_a_cluster_begins_at_a_model_from_before_a_generation_without_disks`.
