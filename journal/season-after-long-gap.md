# After a long gap, forecasts kept the former season (the first day still does)

**Found by.** The design in [reading-history.md](reading-history.md).

**Symptom.** Three days after gaps of 30 to 150 days, 24 generated hourly solar sites had a day-ahead normalized
MAE of 0.55, against 0.20 without their older readings.

**Cause.** Readings before the gap always counted. Always omitting them is worse on buildings
([source-after-long-gap.md](source-after-long-gap.md)).

**Attempt.** From two days after the gap, a forecast omitted them if their last week predicted the new readings over
1.5 times worse than the previous new day does. The solar sites' error after 2, 3 and 7 days fell from 0.60,
0.55 and 0.30 to 0.25, 0.21 and 0.17. Ratios of 2 and 3 gave 0.23 and 0.26 after 3 days.

**Cost.** On 64 buildings, that error changed by -6% (5 days) to +4% (14 and 21 days). The first two days keep
the former season: without the older readings their day-ahead error is higher, 0.64 against 0.60 on the solar
sites and 0.13 against 0.09 on the buildings. Training still uses the older readings.

**Reverted.** It discarded valid histories, with errors of 2 to 7 times
([gap-discards-working-week.md](gap-discards-working-week.md), [clock-change-in-gap.md](clock-change-in-gap.md)).
Only a whole new week shows every day type, and by then the error has halved without the rule.

**Fix.** `learning/transforms.py` keeps the older readings, and maps them to the new ones by a line, in local time
and by day type. The line must halve the error on days that it was not fitted to, and a flat weekend gives only an
offset. A fit lasts as briefly after a gap as on a new sensor. Day-ahead normalized MAE, before and after:

| Days after the gap | 2 | 3 | 5 | 7 | 14 |
|---|---|---|---|---|---|
| Solar sites | 0.73, 0.46 | 0.69, 0.42 | 0.51, 0.25 | 0.36, 0.20 | 0.20, 0.19 |
| Buildings | 0.090, 0.090 | 0.093, 0.088 | 0.082, 0.079 | 0.078, 0.076 | 0.071, 0.071 |

The cost is more frequent fits for 1,536 readings after a gap. Changing weather delays the line.

**Open.** One day cannot decide. A site with a solar peak of 100 kW resumes with a day of 20 kW. In winter its next
day has 20 kW, and after a cloudy summer day 100 kW. The device knows the dates, but not its site's seasons.

**Test.** `tests/learning/test_seasons.py`. The cases of one day are expected to fail.
