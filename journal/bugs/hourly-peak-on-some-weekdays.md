# An hourly meter lost a load that ran on two or three weekdays

**Found by.** An independent test of forecasts, with `hourly_meter_loses_peak_on_three_weekdays`.

**Symptom.** An hour of 6 kW on Monday, Wednesday and Friday was forecast at 0.2 kW. A daily hour of exactly 6 kW
was lost too.

**Cause.** The fix in [lone-spikes-as-habit.md](lone-spikes-as-habit.md) required a week between all consecutive
runs, and always removed one exact value over 20 times the other loads.

**Fix.** A load is weekly if most runs lie a week from any other. A coarse reading also stays from its fifth
occurrence on, or its seventh if it resembles an error code.

**Cost.** A coarse meter's error code is learned if it occurs seven times, or three times on a daily or weekly
schedule.

**Test.** `test_an_hourly_meter_keeps_its_scheduled_hour` in `tests/learning/test_scheduled_loads.py`.
