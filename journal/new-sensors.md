# Sensors without history, incomplete steps and wrong clocks

## The first days

A sensor with under 1.5 days served the median of two hours, which suits a household but lags a smooth
load. Measured with `benchmarks/forecasting/forecast_cold_start.py` on SimBench's autumn grids, as the median's MAE
at the first lead over that of the last reading. Rows are separate samples of 80 to 300 starts.

| Design | 0 to 2 h | 2 to 6 h | 6 to 24 h | 36 to 48 h |
|---|---|---|---|---|
| Median of two hours, then the local model | 1.55 | 1.74 | 1.92 | 1.20 (`load_kw`: 2.04) |
| Last reading plus a regression of the change | 1.01 | 0.97 | 0.89 | 1.20 |
| The same until two days, fitted only from 12 examples on | 1.02 | 0.98 | 0.90 | 0.88 |
| Spikes judged against the highest load, not the adjacent one | 1.00 | 0.98 | 0.87 | |
| A prior of 0.4 on a trend of three changes with one sign (chosen) | 0.97 | 0.94 | 0.87 | |

Fitting from the first example cost sums of households 4% in the first hours. A prior of 0.8 gained
another 3% on the grids and cost those sums 1%. They remained at 1.00 to 1.01 on the first day: they have no
trend to learn, and forecasts see only rounded readings.

An unexpected second fault: on day 3, with the cluster's model, the ratio over all grids was 1.27, and 8
on one. A band from two days hid ordinary excursions. Averaging with the short-history forecast for a week
helped in part (1.14 to 1.00 on days 6 and 7), but cost other fleets up to 6% and repeated yesterday's steps.
That led to clipping the regression's features. Starting from the newest reading while it continues an
excursion gave 0.88 on day 3, and was kept. Three grids without a daily cycle still reached 1.2 to 3.6.

A short-history forecast takes 0.4 ms instead of 0.13 ms (one run on a busy machine).

## Leaving the last reading only on evidence

On the worst grid, a nearly flat load, the cluster's model added an hourly zigzag of 10%. The options
were replayed on recorded forecasts of days 3 to 7, for 59 starts on grids and 30 on sums of households.

| Rule until ten days | Grids, first lead | Worst grid | Households, four leads |
|---|---|---|---|
| None | 0.828 | 5.10 | 0.563 |
| The short-history forecast throughout | 0.799 | 1.00 | 0.711 |
| Clip the change to the largest of two days | 0.817 | 2.45 | 0.562 |
| Weight the model and the last reading by their errors of 24 steps | 0.792 | 1.01 | 0.571 |
| The same with the short-history forecast, which costs 0.4 ms per origin | 0.751 | 1.00 | 0.564 |
| As the fourth row, scored before the residual layer and the shifts (chosen; run in the serving path) | 0.794 | 1.09 | 0.576 |

The residual layer's cost grows with the origins, so the backtest omits it. One weight serves all leads:
letting it decay left the worst grid at 1.48 over four leads. That costs loads with a daily cycle 2 to 6%
over four leads until day 10. A batched forecast then takes 160 instead of 124 µs (one run on a busy
machine). Older devices run no backtest.

In the first hours, the trend's prior now depends on the roughness of the earlier readings. With 4,000
origins per cell, sums of households fell from 1.004 to 1.001 in hours 0 to 2 and from 1.007 to 0.998 in
hours 2 to 6. Grids stayed at 0.93, and hourly sums of buildings rose from 0.93 to 0.97. Backtesting the
prior instead gave 1.005: a few hours hold too few trends. Single households still reach 1.04.

## Single sensors

Means over sensors hid single ones that lost. Every origin of 46 starts per fleet was recorded from the serving
path, and the days that lost were read one by one. There were four causes.

| Cause | Seen as | Change |
|---|---|---|
| The short-history regression learns noise on rough loads | Up to 1.04 over two days | Its change is weighted by its leave-one-out error against the last reading's |
| `load_kw` kept the skew of its first days, while only the median was backtested | Single days of 2.4 and 3.3 | The mean has its own backtest, in squared error |
| Each reading of a steep ramp out of the band counted as a spike | 1.22 over days 3 to 7 | A reading on the line through the previous two is confirmed too |
| Forecasts see readings rounded to 8 bits | On nearly flat grids, the rounded last reading itself has up to 1.16 | None. It is a privacy guarantee (`reconstruction.md`) |

So the "worst grid at 1.09" was the rounding, and the guess that a better combination would remove it was wrong.

| Design | Result |
|---|---|
| Combine each served forecast with the last reading, by their errors over 8, 24 or 96 steps (replayed on the records) | Worst day of `load_kw` 3.29 to 1.23-1.56. The worst sensor stays at 1.10, and the mean error of days 3 to 7 over four leads rises by up to 2.7%. Rejected: without stored forecasts it repeats the whole pipeline for each past origin |
| Leave-one-out weight 1 / (1 + (ratio / r)^k) with r, k = 1.1, 6 | Worst of 100 starts on sums of households 1.026 to 1.004, but day 2 costs 0.857 to 0.872 |
| The same with 1, 100 | Sums of buildings get a worst start of 1.05 |
| The same with 1, 30 (chosen) | 1.006, and 0.870. Single households, day 2: 0.963 to 0.935 |
| The mean's backtest for all loads | The worst days fall to 1.21 and 1.53, but the mean of an idle charger falls to 0, and young households get a bias of -2.9% instead of -0.5% |
| The same for regular loads only (chosen) | Bias -0.9%. The day of 2.4 is gone; the one of 3.3 stays, on an intermittent load whose mean is rightly above its median |

Before and after, with `forecast_cold_start.py --all-origins --sensors 50`: the worst sensor's `median_kw` /
`load_kw` at the first lead, over the rounded last reading.

| Fleet | Days 1 and 2, before | After | Days 3 to 7, before | After |
|---|---|---|---|---|
| Grids, autumn | 1.030 / 1.030 | 1.007 / 1.011 | 1.218 / 1.218 | 1.031 / 1.030 |
| Grids, spring | 1.014 / 1.014 | 1.005 / 1.005 | 1.008 / 1.139 | 1.002 / 1.084 |
| Sums of households | 1.002 / 1.002 | 0.995 / 0.996 | 0.875 / 0.890 | 0.875 / 0.891 |
| Sums of buildings | 1.034 / 1.034 | 1.005 / 1.005 | 0.750 / 0.752 | 0.750 / 0.746 |
| Sums of winter profiles | 1.024 / 1.024 | 1.002 / 1.002 | 1.005 / 1.023 | 1.005 / 1.022 |

Over two days, 11 of these 250 medians exceeded 1.01, and now none does. The ramp rule alone took 1.218 to 1.031
and 1.139 to 1.084; it was found on the autumn grids, so that row is no held-out figure. `forecast_totals.py` is
unchanged within 0.001 on nine fleets, and a batched forecast costs the same within the noise of a busy machine
(147 to 179 µs against 151 to 170; with a short history, 276 to 325 against 290 to 296).

**Left.** "Never" is not met to the letter. What remains is mostly the first reading of a jump, which no rule can
tell from the lone spike that a forecast must ignore, and sampling noise where the last reading is optimal.

## Incomplete steps

The first 5-minute reading of a step made that step the origin, although it is noisier and 5 minutes older
than the step's mean. Measured with `benchmarks/forecasting/forecast_fine_readings.py`, on sums of households:

| Design | MAE after reading 1 of 4, over that before | After 2 | After 3 |
|---|---|---|---|
| The partial mean as if it were complete | 1.149 | 0.984 | 0.930 |
| Waiting for the complete step (1 by construction) | 1 | 1 | 1 |
| Both origins, the later weighted by the squared fraction (chosen, untuned) | 0.995 | 0.970 | 0.932 |

Waiting was built first. It failed the test of the released state, because an acknowledged reading no
longer moved `origin`, which is the only way for a client to see that the reading is used.

The fraction needs the sensor's interval. Two rules were rejected by reasoning, without being built:

- Comparing counts with the previous step misjudges a 15-minute sensor whose jitter put two readings into one step.
- The interval between the two newest readings can lower a step's weight at its second reading.

The interval across the step's boundary is fixed by its first reading, and is a function of the log, so
neither a restart nor the order of arrival changes it. Files keep only counts, and use the smaller of two steps'.

## Clocks

The stored bound on the clock only grew, so that a clock reset to 1970 hid no acknowledged reading. One
post under a clock a year ahead therefore pinned the origin for a year. Trusting the clock instead would
bring the first fault back. `readings/post_dates.py` decides by evidence: a jump in the readings, or a
current post. If the clock was ahead for a long continuous run, the origin can still lead by the tolerated
hour until the clock has passed those readings, or they are withdrawn.

## Figures at commit 07684d0f

### New sensors

A sensor is new until it has two days of readings, and at least 36, since any gap of over three weeks. Its forecast follows its
few readings closely, and would reveal them. It therefore sees each reading only as an interval of 4 kW, which narrows to 2 significant bits
for a load under 8 kW. A new sensor serves the local fallback. The table gives the MAE of `median_kw` over that of repeating the exact last reading,
at the first lead / over four leads, measured with `python benchmarks/forecasting/forecast_cold_start.py FLEET --sensors 60`.

| Fleet | 0 to 2 h | 2 to 6 h | 6 to 24 h | Day 2 | Day 3 | Days 4 to 7 |
|---|---|---|---|---|---|---|
| Substations | 1.06 / 1.01 | 1.05 / 1.02 | 1.00 / 1.00 | 0.97 / 0.91 | 0.97 / 0.89 | 0.91 / 0.86 |
| Buildings | 1.11 / 1.05 | 1.13 / 1.03 | 1.10 / 0.97 | 0.89 / 0.65 | 0.80 / 0.61 | 0.75 / 0.56 |

### Incomplete steps

With readings finer than the step, a step becomes the origin with its first reading. The forecast from
it is weighted by the square of the share of its readings that have arrived; the forecast from the
previous step has the rest. Each has its own bound. After one, two, three and all four readings of a step, the substations' error is
0.99, 0.94, 0.87 and 0.79 times that before the first (measured with `python benchmarks/forecasting/forecast_fine_readings.py FLEET --sensors 20`).
