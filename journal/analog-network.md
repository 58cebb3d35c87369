# A learned network instead of screening rules

**Problem.** Release 0.4.0 screened readings by hand-written rules, and each new rule broke another case. After a load transfer, a
new load or a sensor fault, 16% of episodes had over 3 times an oracle's error at 4 leads, and 25% a day ahead. A prototype network
that weights earlier moments of the device's own history cut that to 3% and 6%. But it was trained on real meters with PyTorch. Its
mean was 9 to 14% too low on households, it scored 1.61 in outages and 4.52 after sign reversals, and it failed on two-day horizons
and daily steps.

**Method.** Pairs of figures are 4 leads / a day. Errors are ratios to 0.4.0 on `benchmarks/forecasting`, as the mean of five fleets:
households, buildings, sums of each, and substations. The network has the `linear` model as an expert and no cluster training.
All choices were made on half of the meters, and no parameter was fitted to any real meter. Each row is one run. Unless noted, a run
has 3,000 or 4,000 steps of 144 examples, and scores a day at 8 sampled leads. **Two seeds of such a run differ by up to 0.005 in
the mean MAE, 0.02 on households, 1.5 points in bad episodes and 5 points in the households' bias**, so smaller differences mean nothing.
"Bad" is the share of episodes of trained kinds with over 3 times the oracle's error.

## Design

- Loads are compressed as asinh(load / scale). The scale is the median nonzero magnitude, which one spike among a sensor's first
  readings cannot move. It is negative for a device that only exports.
- There are 48 analogs: the same time on 28 days, and the 20 nearest neighbors of the last 12 steps. What followed each one is offered
  in 9 forms: unchanged, with 5 shifts and with 3 factors. A factor is a median of signed ratios, so it also covers outages and sign reversals.
- Six attention heads average those. A perceptron mixes the heads with 16 experts that have no parameters, such as the newest load,
  two autoregressions and the cluster's model. So every output stays near something that the device has shown.
- A row's result is bit for bit independent of its batch, because no matrix product spans two rows. Two leaks showed in tests. In the
  repeated hour of a clock change, a later gap replaced an earlier reading. And at one lead, indexing with a list gave a memory
  layout, and so a BLAS kernel, that depended on the row count.
- A new output, such as a peak quantile, is one more column of the output layer. A new input, such as weather, is one more lead or
  pair feature. Either needs a new pretraining run.

## Training converged only with three changes

| Change, each added to the previous | MAE | Households | Bad |
|---|---|---|---|
| Muon at a rate of 0.01 | 1.012 / 0.996 | 1.012 / 1.016 | 2.6% / 8.6% |
| Each example's gradient clipped to norm 1 at the output layer | 0.997 / 0.990 | 0.969 / 1.002 | 2.4% / 7.3% |
| A shift by time of day as a form, and the best analogs' errors as features | 0.997 / 0.986 | 0.969 / 0.993 | 2.6% / 7.3% |
| A fading penalty of 0.03 on closed gates | 0.992 / 0.981 | 0.974 / 0.997 | 3.4% / 8.4% |
| GELU instead of a rectifier in the dense layers | 0.991 / 0.980 | 0.969 / 0.992 | 3.7% / 7.6% |
| The newest days of the target's type as inputs; more young events and new schedules | 0.992 / 0.978 | 0.973 / 0.995 | 2.4% / 6.1% |

A rate of 0.025 was far worse than 0.01 (1.043 / 1.019), which was suspicious. The softmax gates had collapsed: the first head had 67 to
92% of the weight, and 11 of 19 experts and 3 of 9 forms had none. An expert that passes one huge fault on is closed early, and then
gets no gradient. With the penalty, the largest share is 22%. On generated data, the penalty lowered the median's loss from 0.547 to 0.536,
and GELU to 0.528.

| Rejected option | MAE | Compared with |
|---|---|---|
| Rates of 0.002 and 0.004 | 1.003 / 0.990, 1.004 / 0.990 | 0.997 / 0.990 |
| Momentum 0.85 at a rate of 0.004 | 1.001 / 0.991, and 3.5% more loss | 1.004 / 0.990 |
| Momentum 0.98 | 0.999 / 0.988 | 0.997 / 0.986 |
| SOAP at its best rate, which needs eigendecompositions | 0.991 / 0.985 | 0.991 / 0.980 |
| Gate penalties of 0.003 and 0.2 | 1.000 / 0.989, 0.998 / 0.985 | 0.992 / 0.981 |
| A leaky rectifier | 0.993 / 0.982 | 0.991 / 0.980 |
| Clipping by lead; or by the median's gradient alone, which should not bias the quantiles | 0.989 / 0.980; 0.992 / 0.981 | 0.992 / 0.978 |
| 40 channels for analogs and pairs, at 20% more training time | 0.994 / 0.988 | 1.004 / 0.990; 28 pair channels were kept |
| Gains on the analogs' keys that depend on the lead | 0.992 / 0.974 | 0.988 / 0.982 |
| Pinball knees of 2.5 and 20 instead of 6 | 0.988 / 0.978 with 3.0% / 7.4% bad; 0.995 / 0.980 | 0.989 / 0.980; 0.992 / 0.982 |

Weights of 0.35, 0.7 and 1.4 for the two bounds gave a coverage of 77.4%, 78.5% and 79.4% at equal MAE; 1 was kept.
Measuring the experts' differences in the first head's spread, instead of the device's unit, lowered the loss by 0.3%.

## The mean

This took the most attempts, and is only partly solved. The test range of the households holds a cold spell, in which 0.4.0 is itself
3.1% / 6.6% too low, with meters weighted equally. The table gives the further bias in points.

| Design | Bias beyond 0.4.0 |
|---|---|
| Squared error with weight 0.03, and two heads that average before the compression | -7.1 / -8.9 |
| With the three changes above, two seeds | -3.6 / -3.6; -5.0 / -5.1 |
| Two experts from the mean profile of uncompressed loads, two seeds | -8.5 / -6.9; -2.7 / -3.1 |
| Weight 0.15, and a knee of 100 error units for peaks but 10 for overestimates | -2.6 / -0.4 |
| The same without the mean's own offset; without its gradient into the median; with its gradient exempt from clipping | -1.3 / -1.0; -2.9 / -0.4; -2.7 / -0.6 |
| Weight 0.12, but 0.015 after a lasting change, two seeds | -6.0 / -6.2; -4.7 / -4.7 |
| A knee of 60 without an event and of 8 with one | -5.9 / -5.1 |
| That, mixed before the compression; or with a lasting penalty on the mean's gates | -4.0 / -3.2; -1.8 / -1.1 |
| Weight 0.6, with a unit and a knee that grow with the load's peaks | -3.0 / -2.6 |
| That, with an expert that adds the pooled energy of rare peaks (kept) | -4.1 / -2.2 |

The bias lies where the median is lowest: there the mean was 59 to 76% of the load, against 87% in 0.4.0. The asymmetric knee looked best
in short runs, but after 16,000 steps its total was still 5.5% / 8.7% too low, and placeholders recurred more often (score 1.71 a day
ahead, against 1.53 with symmetric knees). On random bursts that run 20% of the time, the mean was 41 to 72% of the load under 16 variants of
the loss and the gates. The pooled expert raised that to 65 to 82%. For bursts of 50 times the base load that run 4% of the time, it
stayed near 40% in short runs.

Two wrong guesses cost a round each. A probe on noisy loads showed a mean 10% too high, which was blamed on the many injected steps.
It only forecast from midnight, where shrinking a noisy profile toward the daily mean is correct. And clipping was blamed for the bias on
bursts, but releasing it changed nothing.

## Training data

`synthetic/diverse` generates households from appliances, buildings, plants, solar and wind, clean patterns, intermittent loads and sums.
Its heat pumps were modeled after looking at plots of the tuning meters. Ramps, meter swaps and clock shifts are never injected,
though generated loads drift with the weather, and single runs of a timer start early. The expert is a real `linear` model, trained
on each group, in 70% of the examples; in 6% of those it is moved toward the truth, and in 10% it is corrupted.

- The first two readings of a step were often taken for two lone faults, because two injected faults could be adjacent. Sign reversals
  fell from about 1.8 to 1.2 once they no longer could, together with more young events.
- A timer's one step, or yesterday's fault, is the target of 1 lead in 96. One of each example's 6 leads is therefore drawn where recent
  days were unusual. Failures of the tests for one-step timers and for recurring faults fell from 12 to 1, together with the next change and symmetric knees.
- An error code that recurs on every day conflicts with a timer of one step: training on both lost the timers. It now recurs on 2 or 3 days.
- More wind, with changing volatility, raised the substations' day-ahead coverage from 63% to 75%, together with longer training.
- Events in 45% of the examples gave 0.984 / 0.976 with 1.6% / 4.3% bad. In 33%, with a rate of 0.005, they gave 0.979 / 0.972 with
  2.3% / 5.6% (12,000 steps of 192 examples, all leads). The shipped run uses 40% and that rate.

## Result

The shipped file has 11,760 parameters, from 40,000 steps of 384 examples. That took 20 minutes on 8 busy cores:

```sh
python -m meshfl.learning.analog.pretraining src/meshfl/learning/analog/pretrained.safetensors
python -m meshfl.learning.adaptation.basis
```

Longer training helps after events, and hardly on clean loads, where the difference between generated and real meters dominates.
The runs also differ in the changes above.

| Steps of 384 examples, tuning meters | MAE | Bad | Households' total |
|---|---|---|---|
| 1,000 | 1.028 / 1.009 | 4.1% / 12.3% | -10.5% / -15.8% |
| 6,000 | 0.985 / 0.974 | 1.9% / 4.1% | -6.7% / -8.7% |
| 16,000 | 0.981 / 0.977 | 2.0% / 4.6% | -5.5% / -8.7% |
| 40,000 (shipped) | 0.978 / 0.974 | 1.6% / 3.1% | -6.4% / -10.2% |

The other half of the meters, with new seeds, was scored once, after the last choice. These figures are for the network and a bound
of 1.8 times the extreme reading, without the rest of the serving path and without cluster training.

| Measure | 0.4.0 | With `linear` | Without a model | Target |
|---|---|---|---|---|
| Bad, trained kinds | 11.7% / 17.8% | 1.7% / 4.0% | 2.1% / 4.1% | 3% / 5% |
| Bad, untrained kinds | 5.0% / 16.3% | 2.3% / 9.0% | 2.3% / 9.3% | |
| Worst mean score of any kind, 4 leads | At least 5.38 | 1.57 | 1.59 | 1.7 |
| Worst episode of a trained kind | 317 / 3,416 | 22 / 36 | 24 / 37 | |
| MAE, mean of the fleets | 1 | 0.973 / 0.987 | 0.979 / 0.991 | 0.96 / 0.98 after cluster training |
| MAE, worst fleet (sums of households) | 1 | 1.003 / 1.025 | 1.015 / 1.040 | 1.01 |
| Coverage | 78.5 to 83.6% | 77.0 to 81.8% | 76.1 to 82.0% | 77 to 83% |
| Total of the households | -1.8% / -6.2% | -5.9% / -11.4% | -7.0% / -11.8% | 3% / 6% |
| Total of their sums | -1.4% / -3.2% | -2.2% / -5.9% | -2.8% / -6.4% | 3% / 6% |

**The households' mean misses its target, and is worse than in 0.4.0.** A day ahead, the mean of generated loads is 93% of the truth
under exponential noise, 80% after one day at 1.4 times the load, 71% for frequent bursts and 40% for rare ones. The next design to try
is a mean that no gate can close: the median plus the device's own average residual. Sums of households also miss, a day ahead.

A forecast in a batch of 96 takes 0.7 ms at 4 leads and 2.5 ms for a day (best of 7 on a busy Xeon with AVX-512; medians are 0.7 to 0.9 and
2.6 to 3.2 ms). The targets were 0.6 and 2.5 ms. A single forecast takes 3.3 ms, mostly in the overhead of NumPy calls.
In an earlier profile, the analogs' features took 40% of the time at 4 leads, the autoregressions 25% and the network 7%.
Chunks of 48 rows instead of 24 gained at most 5%, and chunks of 1,600 leads instead of 800 gained 5 to 12%, for twice the temporary memory.
The network runs on blocks of 32 leads, so that one forecast of 192 leads needs 2.4 MB.

## Meters without adjacent readings

The network's unit is a device's usual change per step. A meter that reports every two hours has none, so its unit was the rounding error, and its interval a fifth as wide as it should be.
Such a row now takes the changes between its consecutive readings; every other row is unchanged. Measured a day ahead with every eighth reading of 20 days, without a cluster:

| Meters | MAE | Coverage at the meter's times | At all steps |
|---|---|---|---|
| 128 households | 1.21 to 1.09 | 40% to 72% | 15% to 57% |
| Substations | 1.04 to 0.95 | 46% to 83% | 10% to 42% |

No analog has a load between those times, so the interval there is still too narrow.

## Figures at commit 07684d0f

### Accuracy

Each pair is **4 leads / a day**, measured offline in one run on 4,000 origins in the last 20% of each fleet's range. Errors are
relative to a meter's mean load. Each fleet trains as one cluster for 200 rounds. The meters are every second one, and 4 of
OpenSTEF's 9 Dutch example substations (MPL-2.0); they and the seeds were not used for tuning.

```sh
python -m benchmarks.forecasting build SUITE FLEET --rows 1::2 --seed 9100
python -m benchmarks.forecasting run SUITE --name 0.4.0 --parts clean events oracle   # with that release's interpreter
python -m benchmarks.forecasting run SUITE --name cluster --rounds 200
python -m benchmarks.forecasting run SUITE --name fallback --rounds 0
python -m benchmarks.forecasting report SUITE --names 0.4.0 cluster fallback
```

| Fleet | MAE | Over 0.4.0 | Pinball loss over 0.4.0 | Coverage | Bias of the total | Fallback's MAE over it |
|---|---|---|---|---|---|---|
| Households | 0.469 / 0.680 | 0.94 / 0.99 | 0.86 / 0.96 | 79% / 79% | -6.3% / -5.8% | 1.002 / 1.006 |
| Sums of 3 to 100 households | 0.210 / 0.265 | 1.01 / 1.01 | 0.98 / 0.99 | 80% / 77% | -2.8% / -4.4% | 1.006 / 1.028 |
| Buildings, hourly | 0.048 / 0.064 | 0.96 / 0.96 | 0.91 / 0.93 | 82% / 80% | +0.1% / +0.4% | 1.004 / 0.998 |
| Sums of 3 to 20 buildings | 0.019 / 0.028 | 0.96 / 0.96 | 0.90 / 0.93 | 82% / 79% | +0.1% / +0.4% | 1.003 / 0.994 |
| Substations with solar and wind | 0.162 / 0.446 | 0.98 / 0.99 | 0.97 / 0.97 | 81% / 83% | -0.4% / -0.8% | 1.015 / 1.014 |

The targets are a coverage of 77% to 83%, a bias within 3% / 6%, and a fallback within 3%. The households miss the bias at 4 leads. Without a cluster, their total is 7% / 11% too low.

### Injected events

Only extreme readings are screened. For the rest, the network has learned from injected events which past loads still count.
The same benchmark injects each event below 100 times into the meters above, after 3 to 112 days of history, and forecasts from an hour to a
week later. A score is about the error over that of an oracle that knows the event; the table gives means, with each score capped at 10.
Kinds marked * occur in no training.

| Event | Score | 0.4.0 |
|---|---|---|
| An added constant load | 1.22 / 1.59 | 2.24 / 3.21 |
| A step by a factor of up to 10 | 1.16 / 1.29 | 1.30 / 1.46 |
| An outage | 1.00 / 1.00 | 1.07 / 1.27 |
| A reversed sign | 1.24 / 1.55 | 1.63 / 2.28 |
| A new weekday load | 1.23 / 2.40 | 5.64 / 6.66 |
| A new solar plant | 1.31 / 1.71 | 4.12 / 5.32 |
| A six-day week | 1.23 / 1.80 | 2.78 / 3.34 |
| A lone spike or zero | 0.98 / 0.99 | 1.01 / 1.00 |
| After placeholders | 0.98 / 1.15 | 2.41 / 3.12 |
| After a wrong scale | 1.06 / 1.15 | 1.66 / 1.94 |
| After a stuck value | 1.00 / 1.08 | 1.17 / 1.21 |
| After an outage | 1.03 / 1.08 | 1.17 / 1.24 |
| After a load transfer | 1.12 / 1.38 | 1.46 / 1.87 |
| After a long gap | 1.08 / 1.12 | 1.19 / 1.18 |
| A new sensor's first week | 0.95 / 0.83 | 1.00 / 1.00 |
| A ramp over days* | 1.22 / 1.96 | 1.33 / 2.07 |
| A swapped meter* | 1.67 / 2.13 | 2.08 / 2.97 |
| A shifted clock* | 1.41 / 1.55 | 1.52 / 1.61 |
| Episodes with a score over 3, trained kinds | 0.6% / 4.1% | 13.3% / 19.9% |
| The same, untrained kinds* | 4.0% / 12.0% | 5.7% / 21.3% |
| Highest score | 11 / 18 | 3,704 / 5,848 |

A smaller placeholder that a sensor repeats for an hour is followed like a step. After a day the forecast is stale.
The README lists the known issues.
