# The known forecast failures, without new parameters

**Problem.** 46 forecast tests were expected failures. Each earlier training had [passed another subset](second-network.md), and a new network loses every stored adapter and
[cannot train with older nodes](deviations-that-end.md#rejected).

**Decision.** No shipped file changes. Each cause gets one statistic of the device's own history, which applies only to served forecasts and only where its evidence is present. Updates and validation are unchanged.

| Cause | Cases | Record |
|---|---|---|
| A household's step | 1 of 19 | [A gain step, which was removed again](household-steps.md#a-fourth-attempt-evidence-against-the-devices-own-past) |
| An idle day | 9 | [Below](#idle-days) |
| A season after a gap | 4 | [The gap's length](bugs/season-after-a-gap.md) |
| An added constant load | 0 of 3 | [An offset step, which was removed again](bugs/added-constant-load.md#an-offset-step) |
| A lone fault | 3 | [The filter](bugs/lone-newest-fault-followed.md) |
| A change of the noise | 2 | [A floor of the interval](bugs/interval-narrower-than-the-noise.md) |
| Rare bursts | 1 | [A floor of the mean](bugs/rare-bursts-lack-their-energy.md) |

The tests and the real meters guided these rules, so neither is independent evidence for them.

## Results

These figures include the two kinds of step that were removed later.

The method and the episodes are those of [the mixture](deviations-that-end.md#results), in one run each.

| A day ahead | Before | After | Target |
|---|---|---|---|
| Coverage during real runs of zeros | 71% | 71% | 70% |
| Coverage of two-hourly meters | 79% | 79% | 70% |
| Pinball loss in a transient outage | 0.1921 | 0.1920 | 0.21 |
| False alarms after an overcast morning | 94 | 94 | 120 |
| Pinball loss, unchanged meters | 0.1074 | 0.1074 | 0.108 |
| A permanent step after 30 hours | 0.1288 | 0.1269 | 0.132 |
| After 100 hours | 0.1355 | 0.1328 | |
| False alarms and misses, unchanged meters | 479, 763 | 482, 762 | |

With another seed, and before the rules were narrowed, the four pinball losses went from 0.1775, 0.1046, 0.1307 and 0.1389 to 0.1775, 0.1046, 0.1284 and 0.1359.

A forecast takes more CPU time. These are the medians of three alternating runs of `benchmarks/forecasting/serving_cost.py` on an idle AMD EPYC, in ms, before [the rules were narrowed](bugs/forecast-corrections-misapplied.md).

| Leads | Batched, before | After | Alone, before | After |
|---|---|---|---|---|
| 4 | 1.23 | 1.43 | 9.4 | 11.0 |
| 96 | 5.5 | 6.3 | 15.0 | 16.0 |

## Idle days

Generated sites with random hours, ramps, base loads and noise, 120 of each kind, which no test has. A cell counts the medians of the next noon that are nearer to the wrong day type.

| Site | Before | After |
|---|---|---|
| An idle Monday, Tuesday or Wednesday | 16 | 0 |
| The same after a gap of half a year | 69 | 0 |
| One working day and a weekend | 46 | 1 |
| A six-day load on its second Sunday | 84 | 36 |

The first rules passed all tests and harmed the real buildings. The table has their day-ahead MAE at the origins where a rule applies, of 64,500 with 29 days of history. Each row adds to the previous one.

| Rule | Origins | Without it | With it |
|---|---|---|---|
| A day within the noise and a quarter of the contrast is idle | 1,700 | 0.073 | 0.086 |
| Only where the network's forecast is near the idle load | 1,700 | 0.073 | 0.088 |
| Within 15% of a contrast of at least a third of the load | 149 | 0.133 | 0.191 |
| Only after a usual day, and not for the week's last working day | 40 | 0.166 | 0.163 |
| The same, at other origins | 46 | 0.119 | 0.115 |

The third row's errors were mostly the Fridays after Thanksgiving and Christmas Eve. With 3 to 15 days of history, the rules apply at 0.2% of the origins, and there they cost accuracy: 0.169 became 0.190.
Most of that is after a single working day. The rule stays, since the opposite error omits a working day's overload.

## Young sensors

Copying a young sensor's first day to earlier days, so that the network sees an established load, failed. With 1 to 1.2 days of readings, one copy lowered the coverage from 75% to 30% on the households,
and from 76% to 36% on the buildings. With 2 to 3 days, the pinball loss rose by 2% to 5%.

Applying the mixture from two days of readings instead of five moved the real fleets' pinball loss by -0.3% to +0.7%, and fixed no test. It raised the worst day of
`test_both_days_of_a_two_day_horizon_are_right_from_two_days_of_readings` from 74% to 82% of the load, where 90% is required. That origin ends in a dip of the noise, which the network
takes for a step; with 20 days of readings, it still forecasts 86%.

## A test that demanded the impossible

`test_faults_in_half_of_the_first_days_do_not_recur` multiplies a load by 100 from 02:24 to 16:24 on a sensor's first two days, and required the unchanged load from the third midnight on. A daily load
of those hours gives the same readings until 02:24 of the third day, and needs 100 times that forecast. `test_a_timer_is_forecast_after_two_days` demands that a load of two days recurs.
The test now starts at the first origin after that time. It still fails, on the fourth day and on the second Monday and Tuesday. Removing such a run would also remove a pump of two days a week.
