# A young sensor missed its daily timer load

**Found by.** The test for [hourly-daily-peak.md](hourly-daily-peak.md), on shorter histories.

**Symptom.** With 5 days of readings, a daily hour of 6 kW was forecast at 0.4 kW.

**Cause.** Not the fault rules. For ten days a forecast moves toward the newest reading as far as repeating
readings won over the last 24 steps, and before a timer switches it always wins.

**Fix.** The error of repeating is at least the median day's change up to the lead, if that change exceeds the
median day's recent errors. Adding yesterday's errors at the leads, or any change of the median day, followed
earlier spikes: both failed `test_a_young_sensor_does_not_keep_the_skew_of_its_first_days`.

**Cost.** None measured on days 3 to 10 of `experiments/replay_forecasts.py`. A cluster model that was trained
without timer loads still lowers such a peak.

**After two days** the timer was still missed: the backtest scores the second day, whose forecasts had almost no
history. Where a switch is due, the newest reading now has no weight at all, which
`test_a_timer_is_forecast_after_two_days` shows.

**Test.** `test_a_daily_hour_is_no_fault_of_an_hourly_meter` in `tests/learning/test_coarse_meters.py`.
