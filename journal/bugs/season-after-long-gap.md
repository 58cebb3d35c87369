# After a long gap, forecasts keep the former season (open)

**Found by.** The design in [reading-history.md](../reading-history.md).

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

**Test.** `test_a_solar_site_is_forecast_in_its_new_season` is expected to fail.

## A further attempt

A transform kept the older readings, and mapped them to the new ones by a cross-validated line. It lowered the solar
sites' day-ahead normalized MAE from 0.73 to 0.46 two days after the gap, and from 0.51 to 0.25 after five. It was
[removed](added-constant-load.md), since it also takes [overcast days](solar-after-overcast-days.md) for a season.
A transform at long gaps alone was not measured.

One day cannot decide in any case. A site with a solar peak of 100 kW resumes with a day of 20 kW. In winter its next
day has 20 kW, and after a cloudy summer day 100 kW.
The same pair exists for any number of days that an overcast spell can last: three days of 20 kW precede 20 kW in winter,
and 100 kW after the spell. Only the date and the site's climate differ, and a device has no readings of the previous year.
A prior from the gap's length could lower the mean error, but cannot be right for both.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. Of 12 failing cases, 3 remain.
