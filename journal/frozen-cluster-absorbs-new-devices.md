# A frozen cluster absorbed new devices of another kind

**Found by** an independent test of freezes: `frozen_cluster_absorbs_new_district`.

**Symptom.** Thirty devices started with history files of a new kind. They joined a frozen cluster, and stayed paused on its model.

**Cause.** Only a device that had started without a signature was tested for its fit. Any other was an established member at once,
and omitted its signature from every survey.

**Fix.** An uncounted device that joins a frozen cluster is treated like one with its first signature: it leaves if it is an outlier.

**Failed attempt.** The same rule for a cluster without its majority left 2 of 12 such devices in it. Without the rule, they restore its majority, and a survey separates all 12.

**Cost.** An outlier spends one epoch in the frozen cluster. A new device of that cluster's kind leaves too if the kind has drifted
beyond the frozen landmarks' outlier radius, and another kind within that radius stays until the resume.

**Test.** `test_a_frozen_cluster_keeps_only_the_new_members_that_fit_it` in `tests/simulator/test_drifting_clusters.py`.
