# A frozen cluster absorbed an unfrozen one

**Found by** an independent test of repartitions: `frozen_cluster_absorbs_unfrozen_one`.

**Symptom.** Nine devices changed to a new kind of load, joined a frozen cluster, and stayed paused on its model.

**Cause.** Outliers moved to the nearest landmark, and the survey then dropped their signatures as those of frozen members.

**Fix.** A member ignores the landmarks of a carried cluster. [Stale landmarks](stale-landmarks.md) has the rule and its cost.

**Test.** `test_a_frozen_cluster_does_not_absorb_a_drifting_one` in `tests/simulator/test_drifting_clusters.py`.
