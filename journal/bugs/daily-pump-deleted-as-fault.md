# A daily pump at varying times was deleted as a fault

**Found by.** An independent test of the overload listing.

**Symptom.** A pump of 500 kW on a standby load of 3 kW ran for two hours on each of 28 days. Its overload probability was 0, also while it ran, and the day's energy was 72 kWh for 1,072.

**Cause.** Extreme readings counted as a load only with a counterpart a day or a week away. And a load that runs in under 10% of the time is in no step's interval, so the peak's paths lacked it.

**Fix.** Extreme readings that are no codes and run for several readings on five days are a load, for training and signatures too. If such bursts exceed 10 times the 90% quantile and have no schedule, at least as many paths have one as the last 14 days had.
The first change alone gave day-ahead probabilities of 0 to 0.13.

**Cost.** A sensor that reports runs of false values under 30 MW on five days gets alarms. A pump of a single reading is still removed. The pump's day-ahead energy is still about 25% too low, and its `peak_upper_kw` can reach the bound.

**Test.** `test_a_daily_pump_at_varying_times_is_no_fault` and `test_a_pump_with_a_weekday_timer_causes_no_alarm_on_a_weekend`.
