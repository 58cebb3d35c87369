# A serving path with a mean, quantiles and a reaction to faults

**Problem.** At d512fb0, `load_kw` was a median, so the Swiss households summed 13% too low at one
hour and 23% a day ahead. One reading of 65535 gave a forecast of 29,414 kW, while a real step took
a day to follow. Every device fitted its correction again for each version.

Figures are measured offline, one run each, as normalized MAE on the last 20%. "Swiss" omits the five
meters whose load grows over fivefold, except in totals. Each row changes one thing in the design of
that moment. Current figures are in `docs/reference/benchmarks.md`.

## A correction that outlasts versions

Keeping the old correction for a day would make a forecast depend on which version the device served
when it was fitted, and a restart loses that. Storing that version, or carrying it in the model, costs
disk writes or radio bytes. Instead the correction applies to the device's own autoregression, and
the result is averaged with the cluster's forecast. Other models keep the direct correction, so that
a user's model is never diluted.

| Weight of the cluster's forecast | Swiss | Buildings | `regional` | `mixed-history` |
|---|---|---|---|---|
| None | 0.6037 | 0.0597 | 0.0778 | 0.0812 |
| As 7 days of history | 0.6026 | 0.0597 | 0.0770 | 0.0788 |
| As 20 days | 0.6047 | 0.0596 | 0.0765 | 0.0781 |
| By the correction's cross-validated gain, with the later band (kept) | 0.5897 | 0.0572 | 0.0760 | 0.0774 |
| d512fb0 | 0.5930 | 0.0565 | 0.0759 | 0.0771 |

The price shows on generated fleets after one round: served over cluster error averages 0.9990 on 8
seeds (worst 1.0011), against 0.9975 at d512fb0.

## Spikes and steps

| Band | Swiss | Buildings |
|---|---|---|
| None | 0.5879 | 0.0566 |
| Models see no reading outside it | 0.6026 | 0.0597 |
| They see those up to twice as far, and a shift needs the newest reading outside (kept) | 0.5922 | 0.0574 |

Half of the buildings' loss came from hiding mild anomalies of earlier days, which predict the next
day. What remains is the price of following steps: 0.7% at four hours and 1% a day ahead, mostly on holidays.

- **Wrong guess: a shift holds for the whole horizon.** A day ahead that cost the Swiss meters 5%
  (0.749 against 0.709). A storage heater that ran at noon was taken for a hundredfold load. Shifts of
  irregular loads now fade (0.730), and idle loads get an offset instead of a slope (0.706).
- **Wrong guess: medians over days resist a step.** With 5 days of history the band absorbed it within
  26 hours, and the forecast fell back to 0.43 of the truth. Histories under 19 days now search for
  episodes against their oldest days. Comparing working days with a first weekend then nearly tripled
  the error of four industrial devices, so only working days vouch for working days.
- **Solar.** A sunny weekend after cloudy ones left the band, and cost one group 2.9%. The band of a
  load that exports now spans its consumption and its highest export.

### Single households

The goal of 20% after two hours is **missed** for single households, on which two hours at several
times the usual load are an appliance more often than a step. `household_steps.py` (an experiment of commit 0472691) gives,
for the fallback on every sixth Swiss meter, the median forecast over the expected one:

| Design | 3 times | 0.3 times | 10 times | Error without a step |
|---|---|---|---|---|
| The band (kept) | 0.47 | 2.85 | 0.44 | |
| A narrower band, margin 0.6, and no fading | 0.55 | 2.65 | 0.66 | +23% |
| The same, margin 0.3 | 0.66 | 1.36 | 0.75 | +68% |
| Scale the mean day when the last two hours are among the device's most extreme 2% | 0.87 | 2.20 | 0.96 | +6% |
| The same, 20% | 0.95 | 1.04 | 0.97 | +25% |
| That test as a second trigger of the shift, at 1.5 times the usual daily extreme | 0.48 | 2.85 | 0.67 | +0.2% |
| The same, at the usual extreme | 0.49 | 2.75 | 0.77 | +1.2% |

Only one design meets the goal, and it raises the error of every household by a quarter. The last two
rows were built in the product and removed: they still miss, and failed the test of intermittent loads.

## The mean

| Swiss total over the truth | Horizon 4 | Horizon 96 | Its last lead |
|---|---|---|---|
| Least squares on the median's features | -2.9% | -3.2% | -8.9% |
| Recent weeks count more | -2.6% | -2.9% | -8.5% |
| The last day's anomaly persists twice as much as fitted, and shifts fade | +0.3% | -0.7% | -5.8% |
| Four times as much (three is kept) | +0.9% | +0.1% | -4.8% |
| Yesterday's total | | | -3.5% |

The held-out range has a cold spell in which the total rises by 90% in a week. The goal of 3% is
**missed at the last lead**, by yesterday's total too. Full persistence gained only 0.7 points, since
the last day's mean lies 36 hours before that target. Adding the hidden readings back gained 0.4.
A fit on past days only gained 0.7, but cost `regional` 3% of its accuracy. Closing the gap needs a
weather forecast.

With fits on 2,688 steps, the last lead fell to -6.4%, and was +6.4% in the warming ten days before.
Moving the mean of irregular loads 80% toward the baseline plus the last day's smoothed anomalies
gave -4.4% and +4.7% (kept). The total's error per step stayed at 13.8% and 11.9%, against 12.6% and
9.3% for yesterday's total, and did not fall when regular loads moved too. Only mixing in yesterday's
raw readings matched it. That was rejected: it would make a device's mean a copy of its readings.

Extrapolating half of the change between the last two days gave -2.8% on the held-out range, which
meets the goal. On the ten days before, it raised the bias to +5.0% and the error per step to 13.1%.
On yesterday's total over the whole training range it raised that error from 9.6% to 10.0%. It suits
this cold spell only, and was rejected.

## Intervals

Nominal levels of 10% and 90% covered 76.5% on the buildings and 79 to 80% elsewhere, so the levels
are 9.2% and 90.8%. Scaling by the last day's mean change covered 75.5% on the buildings a day ahead;
scaling by its mean absolute anomaly covers 78.3%.

## Cost

CPU time on a busy machine, 56 days of readings, with the residual layer:

| | With a fit | Without, in a batch of 48 |
|---|---|---|
| d512fb0, which fits in every round and has no batches | 7.5 ms | 1,200 µs |
| First version | 16 ms | 283 µs |
| Analog search in chunks that fit the cache, fewer copies | 13 ms | 240 µs |
| A fit on 2,688 steps instead of 5,184 (error +0.2 to +0.4%) | 9.4 ms | 243 µs |

With one fit in 192 steps, a forecast costs about 290 µs (computed). The goal was 75 µs. The residual
layer takes 85 µs, two baselines 35, the band 25 and the window 20. A single forecast costs 2 ms,
nearly all of it NumPy call overhead, so a node keeps the newest ones.
