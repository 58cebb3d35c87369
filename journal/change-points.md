# Devices that changed kind, and devices with part of a week

## Problem

A fleet of 4 groups got up to 10 clusters when a quarter of its devices had changed kind and a fifth
had short histories. All figures are measured with `benchmarks/clustering/cluster_changes.py`.

The first guess blamed the short histories. Listing the surplus clusters' members refuted it: most
held devices whose change the signature had missed, so that they lay between two groups. The old test
needed a change of the daily shape of 0.4 standard deviations of the load. A change of level inflates
that deviation, and a change of dynamics has no shape.

## The test

An F statistic each for the daily shape, the level and the logarithm of the increments' power, summed
over their thresholds. Percent of devices with a detected change, on tuning seeds:

| Thresholds: shape, level, power | Changed: named kinds | `weekly` | `dynamics` | Unchanged: `nuisance` | Households | Buildings |
|---|---|---|---|---|---|---|
| Old test | 87.8 | 73.3 | 5.2 | 0.5 | 0.6 | 3.7 |
| 10, none, none | 98.5 | 90.6 | 41.5 | 4.8 | 7.8 | 15.1 |
| 10, 60, 40 | 99.9 | 92.7 | 92.4 | 6.5 | 39.2 | 27.8 |
| 12, 100, 50 | 99.8 | 90.6 | 89.2 | 3.5 | 21.8 | 20.2 |
| 12, none, 50 | 99.8 | 89.6 | 86.9 | 3.4 | 10.7 | 14.0 |
| 20, 150, 80 | 99.6 | 82.5 | 78.0 | 0.9 | 5.8 | 10.2 |

Adopted: 13, 200, 50. The level mostly detects the start of the heating season, so its threshold is high.

## Incomplete weeks

With the new test, on 120 tuning fleets of named kinds and `nuisance`:

| A group whose members lack days of the week | Passed | Most clusters |
|---|---|---|
| Becomes a cluster | 116 | 6 |
| Is dropped, and each member joins its most likely cluster | 113 | 4 |
| Joins the nearest group, measured without the weekly blocks (adopted) | 119 | 4 |

Dropping fails because the unknown weekend block attracts members to a wrong cluster. Omitting short
histories from the summary was not built: it would assign them the same way, and leave them uncounted.
A fixed threshold on the imbalance joined true groups of a fleet with 11 days (ARI 0.987 to 0.759), so
it is relative to the fleet's median. That fleet is seed 1017 of `cluster_nuisance.py`, which thus
prompted one change.

## Result

| Fleets, none used for tuning | Passed before | After |
|---|---|---|
| Named kinds, `nuisance`, `dynamics`, `weekly`; 40 each | 22, 28, 0, 8 | 38, 38, 38, 10 |
| Independent generator at 400 devices: `county`, `farm-lines`, `winter-homes`, `process-plants`; 8 each | 6, 0, 2, 0 | 8, 8, 8, 6 |

Costs: 0.05 to 0.12% of the households move per day instead of 0.04 to 0.05%, measured together with
`continuum-cuts.md`. In 25 alternating runs, a signature takes the same time on 15-minute data (233
against 232 µs on a busy machine), and 91 against 83 µs on hourly real meters, of which more need the
second pass.

One fleet of the independent generator, `metropolis` at 2,000 devices, gets a 25th cluster on day 22
(ARI 0.993), but on no other even day from 14 to 28. Three quarters of its heat pumps then detect a
change. Shape thresholds of 16 and 20, and removing either other feature, did not help; none was adopted.

## Why `weekly` stays at 0.87

Of the devices in its 40 fleets, 4.8% have no readings of the day on which their kind differs from
another. An oracle that knows each device's present pattern on the days that it has seen, and breaks
ties alike, reaches ARI 0.939 and passes 17 of 40. So about half of the error is unavoidable.

| Cause of the other 0.070 | ARI |
|---|---|
| 141 of 3,859 changed devices are in a wrong cluster | 0.015 |
| 91 short histories that suffice; 76 are weekend loads that have seen only idle weekdays | 0.009 |
| Short histories fill the valley between two groups, which merge in 5 fleets | 0.021 |
| The remainder; presumably ambiguous devices that join none of their possible groups | 0.025 |

No device with a full, unchanged history is separated from its group. Three rules were built, and are measured
on the same 160 fleets by `experiments/incomplete_histories.py`. The first two end the merges. None was adopted:
each makes other fleets worse or gains nothing, and none can pass the oracle, which misses 0.95 itself.

| Rule | `weekly` | Named kinds | `nuisance` | `dynamics` | Also |
|---|---|---|---|---|---|
| None | 0.869 | 0.994 | 0.996 | 0.985 | |
| Plan the partition without the incomplete histories | 0.890 | 0.983 | 0.987 | 0.985 | `nuisance` passes 32 instead of 38 |
| Plan it with and without them, and keep the one with more groups | 0.889 | 0.993 | 0.996 | 0.985 | Seed 1062 of `cluster_nuisance.py` falls from 0.997 to 0.994. A second partitioning at the root |
| Move an incomplete history to a cluster that is under half as far without the weekly blocks | 0.869 | 0.994 | 0.996 | 0.985 | Aimed at the remainder above, and gained nothing |

## Figures at commit 07684d0f

A device refreshes its signature after each day of new readings, and moves when another cluster's
landmark is clearly nearer. Once an abrupt change of its daily shape, level or noise has lasted a week,
it ignores earlier readings. Other changes take up to 28 days.

The proposer collects a new summary when outliers grow, 5% more devices have a signature, or most
signatures have been refreshed, provided that three quarters of the fleet are present. A split or a
merge needs evidence 1.2 times beyond the threshold. An identifier passes to the cluster that
receives the most of its members, and is never reused.

Simulated through the whole protocol, with one day of readings per round
(`python benchmarks/clustering/cluster_drift.py --devices 500`):

| Scenario | Result | Final ARI |
|---|---|---|
| `regional`, steady | No device moves in 42 days | 1.000 |
| `drift-new-kind` | The new kind has its own cluster 4 days after the change, and its final identifier after 10 | 1.000 |
| `drift-move` | The changed devices have a temporary cluster after 3 days, and join their new group after 8 or 9 | 1.000 |
| `drift-merge` | The clusters merge after 9 days | 1.000 |
| `late-start` | A new sensor gets a cluster at two days of history. It may move once it has seen a week | 1.000 |

Real meters have no gaps between clusters and change with the season, so their landmarks stay until
half of the fleet are outliers or a cluster splits or empties. Per day, 0.05% to 0.12% of the Swiss
households move, and 0.09% of the buildings (measured,
`python benchmarks/clustering/cluster_stability.py FLEET`, 6 and 2 seeds).
