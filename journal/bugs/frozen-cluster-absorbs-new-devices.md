# A frozen or absent cluster absorbed new devices of another kind

**Found by** an independent test of freezes: `frozen_cluster_absorbs_new_district` and `new_district_takes_chain_of_absent_cluster`.

**Symptom.** Devices started with history files of a new kind. They joined a frozen cluster and stayed paused on its model, or became
the majority of a cluster that was cut off, and took its chain.

**Cause.** Only a device that had started without a signature was tested for its fit. Any other was an established member at once.

**First fix.** An uncounted device that joins a frozen cluster is treated like one with its first signature: it leaves if it is an outlier.

**It failed** for an absent cluster, also if the new sensors had no history yet. Testing the fit after the join is too late, because the joiners have
given it a majority by then. Keeping outliers out was tried and undone: an independent test of clustering found that a new district of the same kind
then formed its own cluster, whose identifier won the merge and ended the older chain.

**Cost.** An outlier spends one epoch in the frozen cluster. A new device of that cluster's kind leaves too if the kind has drifted
beyond the frozen landmarks' outlier radius, and another kind within that radius stays until the resume.

**Fix.** [Locked clusters](../locked-clusters.md) replaced that rule: new devices are learners, which give no cluster a majority.

**Tests.** `test_a_locked_cluster_gets_only_the_new_members_that_fit_it` and `test_sensors_without_history_take_no_absent_chain` in
`tests/simulator/test_drifting_clusters.py`.
