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

A placeholder of 0 has no such gap, and was still trained on. A device is now also screened if its lowest value
repeats in one or two runs.

**Cost.** One sort and a few passes over each window per signature, update and score. Zeros that lie mostly on a
weekend stay until the load has run at that time a week earlier or later. No rule can remove them sooner: ten days from
a Monday, with 0 kW on Saturday from 02:00 to 08:00, come both from a dropout and from a plant with weekly maintenance,
whose cluster must learn them. That case of `test_weekend_zeros_are_a_gap_in_updates` is expected to fail.

**Test.** `tests/learning/test_training_faults.py`.
