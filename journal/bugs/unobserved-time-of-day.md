# A time of day without readings was forecast as 0 kW

**Found by.** An independent test of forecasts, with `unobserved_time_of_day_forecast_as_zero`.

**Symptom.** With the 18:00 reading absent every day, a 100 kW load got 0 kW in every field.

**Cause.** The baseline divided an empty sum by a small constant, and a lead without scores got quantiles of
0.

**Fix.** The baseline and the median day interpolate between the adjacent times that have readings. An
unscored lead gets its interval from the load's mean deviation.

**Cost.** None.

**Test.** `test_a_time_of_day_without_readings_is_forecast_from_adjacent_ones` in
`tests/learning/test_forecast_faults.py`.
