# A new sensor's second forecast day was doubled

**Found by.** An independent test of forecasts, with `second_day_doubled_for_new_sensor`.

**Symptom.** With two days of readings and a horizon of 48 hours, the second day averaged 120 kW for a load of
60 kW.

**Cause.** Leads of over a day had no other day in training, so their baseline was 0, and the correction
learned the whole load as an offset.

**Fix.** In training, the previous day stands in where no other has a reading. The bias is now at most 3%.

**Cost.** With this and the other fixes for short histories, the buildings' interval covers 70.9% of their loads
on days 3 to 10, against 71.8%. Widening it by 1 + 1/days gave 76.6%, and 80.7% on the households, but 87% to 92% on
generated feeders that are within 6 points of 80% without it. That was not kept.

**Test.** `test_both_days_of_a_two_day_horizon_are_right_from_two_days_of_readings` in
`tests/learning/test_short_history.py`.
