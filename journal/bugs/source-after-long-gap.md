# Year-old readings counted as recent

**Found by.** An independent test of forecasts, with `source_cluster_with_one_recent_reading`.

**Symptom.** One current reading after a gap of a year gave `source: cluster`.

**Cause.** Readings that were moved across the gap counted toward the two days.

**Fix.** The device serves its local forecast, with `source: local`, until two days of readings follow the
gap.

**Rejected.** Forecasting without the older readings, whose season is wrong. On the 129 buildings after a gap
of 180 days, the normalized MAE with / without them was 0.093 / 0.125 after 6 hours, 0.056 / 0.067 after 3
days, 0.057 / 0.055 after 12 and 0.052 / 0.053 after 25. Gaps of 25 and 90 days were similar, so they stay.

**Cost.** It lacks the cluster's model for those two days.

**Test.** `test_the_source_is_local_until_two_days_of_readings_follow_a_long_gap` in
`tests/learning/test_forecasts.py`.
