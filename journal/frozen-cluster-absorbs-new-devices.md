# A frozen or absent cluster absorbed new devices of another kind

**Found by** an independent test of freezes: `frozen_cluster_absorbs_new_district` and `new_district_takes_chain_of_absent_cluster`.

**Symptom.** Devices started with history files of a new kind. They joined a frozen cluster and stayed paused on its model, or became
the majority of a cluster that was cut off, and took its chain.

**Cause.** Only a device that had started without a signature was tested for its fit. Any other was an established member at once.

**Fix.** An uncounted outlier ignores the landmarks of carried clusters, like a member with its first signature.

**Failed attempt.** Testing the fit after the join is too late for an absent cluster, to which the joiners have given a majority by then.

**Cost.** A new device of that cluster's kind joins another while it is an outlier. Another kind within the outlier radius still enters.

**Test.** `test_a_carried_cluster_gets_only_the_new_members_that_fit_it` in `tests/simulator/test_drifting_clusters.py`.
