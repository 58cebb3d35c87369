# Live accuracy without revealing readings

**Problem.** A cluster's error rose 3.5 times in a week while its validation loss, a mean over 28 days, stayed flat. A daily error must reach any gateway
in under 0.3 kB per device and round, delay no round, and tell a leaf's parent no more than its updates do.

## Who scores, and when

| Option | Cost per round at 400,000 devices and 8 clusters (computed from 1 ms per batched forecast, and 45 to 70 ms per score) |
|---|---|
| Every device keeps its served forecasts, and scores them all | 400 s, and state that a correction or restart invalidates |
| A new sample in every round, inside the wave | 12 to 18 s, on the critical path. Devices differ so much that the series would jump by about 15% |
| **A slowly changing panel of 32, which replays 8 origins once an hour, between waves** | 3 to 5 s, at 5% of a node's time at most |

The replay uses the present model, which has trained on the scored day. That day is 1 in 28 of a device's window, so the optimism should be small; it was not measured.

## Bytes

A row is 10 packed bytes: an index, a count and four 16-bit means. The simulator computes no scores, and first sent zeros. Frames are deflated, so that showed 17 bytes
per device and round. With pseudorandom scores it is 79 bytes for 8 clusters and 253 for 24 (simulated; 2,000 devices, 12 rounds, one run each). Headers and acknowledgments
add about half of that (computed); the totals of two runs differ by more.

## What a score reveals

`python experiments/reconstruct_readings.py FLEET --accuracy added` gives the decoders the scores of two consecutive rounds beside the updates and losses. The figures are the measured R² of the
newest reading on the Swiss households.

| Scores | Alone, 7 days | With the updates: 3 days | 7 days | 27 days |
|---|---|---|---|---|
| None | | 0.298 | 0.190 | 0.154 |
| Exact, after every reading | 0.475 | | | |
| Secret origins and weights, after every reading | 0.01 | 0.294 | 0.198 | 0.167 |
| The same, once an hour | 0.006 | 0.302 | 0.205 | 0.165 |
| **Also in units of the day's own mean, with noise on bias and coverage** | 0.001 | 0.291 | 0.198 | 0.155 |
| Control: another device's scores | | 0.295 | 0.195 to 0.197 | 0.152 |

**Wrong guess.** Secret weights looked sufficient, since they end the differencing. But at 27 days R² still rose by 0.013, in each of three splits of the fleet. A score from before
any target did most of that, so it was no single reading that leaked. Errors grow with the load, and a day's error over the 28-day mean tells whether the day is high.
That ratio itself would raise R² to 0.32.

| At 27 days, ridge decoder, a new score after every reading | R² |
|---|---|
| No score | 0.154 |
| In units of the 28-day mean | 0.167 |
| The same, times a secret gain from 0 to 2 | 0.161 |
| In units of the day's mean | 0.158 |
| The same, only the two errors | 0.155 |
| All four, with noise on the bias and the coverage | 0.155 |

The day's mean as the unit could have made idle weekends look like degradations. Over 14 summer days of 32 buildings, the error stayed between 0.043 and 0.055.
At 7 days, the decoders vary by as much with unrelated columns as with the scores.

## Memory

Scoring raised a one-device node's peak from 98.4 to 99.6 MB at horizon 4, and from 99.1 to 100.0 MB at 96 (measured once each, with `benchmarks/runtime/forecast_memory.py`). Its origins filled the cache of
calendars, as live readings would within hours; the benchmark's readings never change. A small node now clears that cache after each replay and with each trim of its heap, and peaks at 98.7 and 99.0 MB.

## Figures at commit 07684d0f

### Method

About 32 members of each cluster report, each for 672 epochs at a time. The level of a large cluster's error is therefore an estimate, and
a fault of a few devices can be missed; stale forecasts are counted on all devices.

When its readings complete another hour, and at least 4 steps, such a device replays its forecasts from 8 secret origins with its present model, and compares them with the newest
day of readings under secret weights. With steps over an hour, it uses 24 steps instead of a day. It needs half of those readings, and two days before them.
A device without new readings keeps its score. One step counts as an error of at most 10 times the mean load, and one device as at most 4.
The bias and the coverage get secret noise, whose standard deviation in a mean of 32 devices is a tenth of `served_error`, and 0.02.

The next round's health merges the scores. A value is thus up to an hour (or 4 steps) and a round old, and first appears with a cluster's third round.
What updates reveal covers the scores too.

### Cost

| Cost | Value | Method |
|---|---|---|
| Bytes per device and round, without headers | 80 with 8 clusters, 250 with 24 | Simulated on 2,000 devices, with `python -m benchmarks.radio_field --list-messages` |
| One score, at a horizon of 4 / 96 | 45 to 70 ms / 90 to 105 ms | `python benchmarks/forecasting/live_accuracy_cost.py --horizon H`, on one core of a busy Intel Xeon machine |
| A round of 400,000 devices in 8 clusters | Up to 1 s of CPU time in the whole fleet, and 3 to 7 s between rounds | Computed by the same command |

Scoring takes at most 5% of a node's time, and starts only once its devices serve a version. The simulator sends scores of the same size, but does not compute them.
