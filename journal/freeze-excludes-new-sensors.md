# A freeze kept new sensors out of their own cluster

**Found by** an independent test of freezes: `freeze_sends_new_sensors_to_wrong_cluster`.

**Symptom.** Six of 16 new sensors stayed in a cluster of another kind for the whole freeze of their own.

**Cause.** A signature of two days is often an outlier, which a frozen cluster excludes. The sensor was then an established member elsewhere.

**Fix.** It stays a default member while any other cluster is frozen, and enters one once a signature fits.

**Failed attempt.** Keeping that state only while the nearest cluster is carried left all six misplaced, presumably since a repartition gives their new clusters landmarks near them.

**Cost.** Until then, it trains and forecasts in another cluster: 6 sensors at 2.25 days, 2 at 4 days and none at 8.
A sensor that starts during a freeze may drift into the frozen cluster.

**Test.** `test_an_excluded_new_sensor_enters_a_frozen_cluster_once_it_fits` in `tests/simulator/test_drifting_clusters.py`.
