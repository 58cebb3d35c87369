# A load from Monday to Saturday is forecast on the second Sunday

**Open.** Found by an independent test of the forecasts (`six_day_load_forecast_on_second_sunday`).
It got 79 to 104 kW for 10 kW. Later Sundays were not examined.

**Cause.** Saturday and Sunday share a day type, so two Saturdays presumably outvote one Sunday. The fix
for a first weekend's unusual hours raised the wrong hourly forecasts from 5 of 8 to all 8.

**Fix.** None was attempted.

**Test.** `test_a_six_day_load_is_absent_on_the_second_sunday` in `tests/learning/test_scheduled_loads.py`.
