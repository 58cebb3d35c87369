# A load from Monday to Saturday is forecast on the second Sunday

Found by an independent test of the forecasts (`six_day_load_forecast_on_second_sunday`).
It got 79 to 104 kW for 10 kW. Later Sundays are right. A load of ten hours is also missed for the first hour of its third Saturday.

**Cause.** Saturday and Sunday share a day type, so two Saturdays outvote one Sunday, which is removed as an episode or lies outside the band. The fix
for a first weekend's unusual hours raised the wrong hourly forecasts from 5 of 8 to all 8.

**No fix for the start.** Take 100 kW from 05:00 to 07:00 over 10 kW, from Monday of week 1 to Saturday of week 2, except on
the first Sunday. A six-day bakery and a daily pump that skipped one run both give these readings. On the second Sunday
at 04:45, one needs 10 kW and the other 100 kW. The following forecasts and the third Saturday are not ambiguous.

**Attempts.** Each was compared on 390 seeded devices of 13 kinds over their first 23 days. The table counts those of
477,402 local forecasts whose MAE changed by over 20 kW, at peaks of 100 kW. None was kept.

| Rule | Passes the test | Without a fault: better / worse | With one | Worst change without a fault |
|---|---|---|---|---|
| An episode of any length stays if it recurs a week apart | No, only the third Saturday | 177 / 16 | 227 / 69 | 100 kW for 5 on a Sunday |
| Standby load on a first weekend is no episode | No | 11 / 109 | 65 / 130 | 0 kW for 100 on a Saturday |
| Both, and the weekend's band reaches the standby load | No | 234 / 126 | 364 / 272 | The same |
| Saturday takes the working day's band if all readings fit a six-day schedule | Yes | 103 / 21 | 87 / 70 | 90 kW for 40 on a Sunday |
| The same, from the second weekend on | Not run | 100 / 9 | 82 / 51 | The same, and 54 kW for 100 on a Monday |

The last two also forecast 5 kW for 100 kW on a daily timer that had skipped one Sunday.

**Test.** `test_a_six_day_load_is_absent_on_the_second_sunday` in `tests/learning/test_scheduled_loads.py`.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. It forecast the second Sunday as a working day too.

**Fix.** The six-day load is the likelier of the two, since the pump must skip exactly its first Sunday. So [the inferred schedule](../known-forecast-failures.md#idle-days) gives the idle day 75%,
and `upper_kw` keeps the working load. It applies once the second Saturday's work has ended.
