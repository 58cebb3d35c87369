# An hour of the first weekend recurred on the second

**Found by.** An independent test of forecasts, with `first_weekend_dip_recurs_next_weekend`.

**Symptom.** After an hour of backfeed on its first Sunday, a feeder of 100 kW was forecast at -153 kW on Saturday.

**Cause.** The median of two days was their minimum.

**Fix.** Between two readings, the median of all days decides, shifted to the level of the adjacent hours.

**Cost.** None on days 3 to 10 of the buildings' replay. Where two days differ for hours, the lower still counts.

**Test.** `test_an_hour_of_the_first_weekend_does_not_recur` in `tests/learning/test_scheduled_loads.py`.
