# A freeze keeps new sensors out of their own cluster

**Found by** an independent test of freezes: `freeze_sends_new_sensors_to_wrong_cluster`.

**Symptom.** Six of 16 new sensors stayed in a cluster of another kind for the whole freeze of their own.

**Cause.** A signature of two days is often an outlier, which a frozen cluster excludes. The sensor was then an established member elsewhere.

**Undone attempt.** It stayed a default member while any other cluster was frozen, and entered one once a signature fitted. An independent test of
clustering then found that a whole cluster of such members dissolved when it returned from a cut, which ended its chain.

**Failed attempt.** Keeping that state only while the nearest cluster is carried left all six misplaced, presumably since a repartition gives their new clusters landmarks near them.

**Fix.** With [locked clusters](../locked-clusters.md), a sensor whose readings lack two days of the week is a learner of the nearest cluster.

**Test.** `test_a_sensor_with_an_incomplete_week_is_a_learner_although_it_is_an_outlier` in `tests/simulator/test_drifting_clusters.py`.
