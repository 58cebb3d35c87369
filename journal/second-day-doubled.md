# A new sensor's second forecast day was doubled

**Found by.** An independent test of forecasts, with `second_day_doubled_for_new_sensor`.

**Symptom.** With two days of readings and a horizon of 48 hours, the second day averaged 120 kW for a load of
60 kW.

**Cause.** Leads of over a day had no other day in training, so their baseline was 0, and the correction
learned the whole load as an offset.

**Fix.** In training, the previous day stands in where no other has a reading. The bias is now at most 3%.

**Cost.** None.

**Test.** `test_both_days_of_a_two_day_horizon_are_right_from_two_days_of_readings` in
`tests/learning/test_short_history.py`.
