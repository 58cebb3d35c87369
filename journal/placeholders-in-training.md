# Ended placeholders entered signatures and cluster models

**Found by.** An independent test of the clients, with `ended_placeholder_corrupts_cluster_model` and
`one_placeholder_sensor_degrades_hourly_cluster`.

**Symptom.** Three hours of 9999 on several meters raised their error 4 to 15 times. A day of it on one meter
raised the others' by over 10%.

**Cause.** Only serving removed placeholders. In training they set the device's scale.

**Fix.** Signatures, updates and scores apply the same rule, to each device whose sorted loads have a gap in
their upper half.

The first version delayed a new sensor's signature, which `early_placeholder_recurs_daily_for_a_week` showed.
Faults now stay while under two days of other readings remain.

**Cost.** One sort of each window per signature, update and score. A placeholder below the load, such as 0,
still enters training unless the device has such a gap too: `test_a_placeholder_of_zero_is_a_gap_in_updates` is
expected to fail.

**Test.** `tests/learning/test_training_faults.py`.
