# A spike in the first reading corrupted a week

**Found by.** An independent test of forecasts, with `spike_in_first_reading_corrupts_first_week`.

**Symptom.** A first reading of 9999 gave a normalized MAE of 0.5 to 1.0 on days 3 to 9.

**Cause.** The median of three padded the series with its first value, so that spike counted as lasting.

**Fix.** The highest lasting load is padded with zero. It also skips gaps, which had counted as zeros.

**Cost.** None.

**Test.** `test_a_fault_that_has_ended_does_not_recur_wherever_it_lies` in
`tests/learning/test_forecast_faults.py`.
