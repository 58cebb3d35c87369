# A calibrated mean, and a drift term

**Problem.** The sum of `load_kw` over households was 5% too low with a cluster, and 6% / 10% without one. The adapter's remedy, more weight on
underestimates, made the substations' day-ahead total 6.6% too high. [Retraining the network](second-network.md) had only changed which tests fail.

Pairs are 4 leads / a day. Unless noted, figures are measured offline in one run on the tuning meters (`--rows 0::2 --seed 501`), at 3,000 origins per fleet,
without a cluster. RMSE is that of `load_kw`, over the network's.

## Two causes

| Cause | Evidence | Households | Their sums |
|---|---|---|---|
| The robust loss discounts peaks | Generated skewed loads are 4% to 7% too low | About 4 points | None |
| The load rises by 55% in the last 9 days, and the forecast leans on a profile that is 15% too low | The bias is about a fifth / a third of the profile's | About 3 / 6 points | All of 2.9% / 6.1% |

The second is no error for one device, whose load usually reverts. In a fleet's total it is the only error that does not average out.

## Decision

The network and its quantiles stay, so no median changes. A second stage corrects the mean, at serving only:

- A perceptron of 14,000 parameters averages the network's mean with 29 other estimates, such as the mean profile at the level of the last day. It is trained afterward on
  generated loads, with weights that depend only on its inputs.
- A drift term adds up to 40% of the last day's offset from the profile, by how far the device's daily offsets persist and how little of its deviations the network explains.
- Both fade for smooth loads and for under 8 days of readings.

| Change by itself | Households' total | RMSE | Sums' total | RMSE | Substations' RMSE |
|---|---|---|---|---|---|
| The network | -6.2% / -10.1% | 1 | -2.9% / -6.1% | 1 | 1 |
| The first perceptron alone | -4.6% / -6.5% | 1.000 / 1.002 | -2.5% / -5.5% | 0.994 / 0.994 | 1.001 / 0.989 |
| The drift alone (meters weighted equally, from -7.7% / -11.6%) | -5.1% / -8.4% | 0.993 / 1.002 | -0.2% / -3.2% | 0.999 / 0.992 | 0.999 / 1.011 |
| **Both** | -1.5% / -3.7% | 0.998 / 1.011 | -1.0% / -3.5% | 0.999 / 0.990 | 0.994 / 1.007 |

The adapter's two terms against the bias are deleted, which also saves four passes of the network per gradient.

The drift's constants were chosen on the tuning meters, which share their cold spell with the final ones. So the final bias is independent in the meters, but not in the weather.

## Which run is shipped

The figures above are from a perceptron that was selected among seven runs, which differed in the penalty and the steps, because it failed no test that had passed before.
The others failed up to two, and their totals of the households range from -1.5% to -2.5% at 4 leads. So those tests were no independent evidence for it. It also predated the weights of the
[sampled lags](live-cycle.md#with-the-analog-network), and the committed command had never run from start to end.

That command, run once with its defaults at commit 26106f47, took 16 minutes of CPU time and gave another file: the matrices correlate by 0.74 to 0.81. **That file is shipped, without a selection.**
The default penalty and steps are still those of the selected run. It reads only generated loads. Its SHA-256 starts with 8359e379 (NumPy 2.4.6, AMD EPYC); a second run was not compared.

| On the other meters, without a cluster (`--rows 1::2 --seed 9377`) | Selected | Shipped |
|---|---|---|
| Households' total | -2.0% / -4.4% | -2.4% / -5.1% |
| Their sums' total | -0.9% / -3.2% | -0.9% / -3.3% |
| Substations' total | +0.2% / +0.3% | +0.3% / -0.2% |
| RMSE of each of these | 1 | 0.998 to 1.002 |
| A household's threefold step after 30 hours (2 tests) | Fails | Passes |
| A lone spike three steps ago raises the mean by at most 10% | Passes | 12% |
| The day-ahead total after a day at 1.4 times the load is within 7% | Passes | 9% too low |

Training again until the last two pass would repeat the selection. [Two changes outside the perceptron](bugs/calibration-lottery.md) made them pass, with their limits unchanged.

The network and the adapter's basis are from commit 26ac734f. Their commands now see the sampled lags, so they give other files than the shipped ones.

The stored forecasts of `tests/compatibility/analog-versions/44bcfffa.npy` were rewritten twice for the calibration and the lags, and moved by at most 0.26%. No release has that version.
Its loads are smooth, so it pins the network, but hardly the calibration. A `linear` and an `mlp` model that release 0.4.0 trained on the buildings have the same validation loss in both releases, to every digit.
Their served medians differ by 1.5% and 1.9% of the mean load, since the network now serves them, and have 0.97 and 0.94 of the former error.

## Rejected

| Option | Result |
|---|---|
| Free weights on the estimates instead of an average, with a knee from the observed deviations | 4 known failures passed, and 19 other tests failed: an event widened the knee, so rare surprises moved the mean of smooth loads |
| The same with the true load's knee, and steps in a fifth of the irregular examples | 14 passed and 12 others failed. It follows a household's step after 9 hours, but a lone spike moved the mean by -37% to +36%, depending on the run |
| A loss on the total of each group of 24 series | -3.2% / -3.9%, but the sums stayed at -3.5% / -6.7%. It offset surprises on some devices by forecasting others up to 1.5 times too high |
| Weather that persists for longer in the generator | The sums: -2.9% / -6.2%, against -2.0% / -4.7% with the usual weather. The guess that the generator lacked persistence was wrong |
| Correcting the median too | MAE 0.993 to 1.004 |
| The drift on the median | MAE 0.995 / 0.980 on the sums, but 1.004 / 1.040 on the substations and 1.005 / 1.009 on the buildings |
| Correcting the bounds too | Up to 0.9% less pinball loss, and one more test passed. But it widened intervals that an adapter has already fitted, and the substations' peaks were covered on 98% of the days |
| No quantile among the mean's estimates | -3.0% / -5.7% |
| A drift of up to 80% of the offset | A load that grows by 3% a day was forecast 13% too high, since the network follows a persistent offset by itself |
| The device's true past ratio of load to forecast | Not built. A forecast keeps no state, so it would replay at least 24 origins, at 24 times the cost (computed) |

## The adapter's bias term

After 200 rounds of the simulated protocol on all meters, one run each, with seed 31:

| Adapter's gradient | Households | Substations | Buildings |
|---|---|---|---|
| Both former terms, without a calibration (seed 7) | -5.1% / -5.4% | +2.2% / +6.6% | +0.1% / +0.4% |
| **No term against the bias** | -2.1% / -3.5% | +0.9% / +8.2% | 0.0% / +0.2% |
| One term, on the calibrated mean's bias (`experiments/cluster_bias_term.patch`) | -4.6% / -4.2% | +0.1% / +3.5% | 0.0% / +0.2% |

Each of the last two misses one target. The simpler one stays: the substations' net total is half of their absolute load, so its miss is 3.9% of that load. Why the term lowers the households' total is unknown.

## Steps of a single household

The mean now reaches 0.65 of a threefold step after 9 hours and 0.75 after 30, against 0.53 and 0.62. The estimates contain the right level, but the perceptron gives them a quarter of the weight.
It prefers the upper quantile, which the network leaves too low, since it takes the larger appliances for faults. More steps in training, the recent skew as an estimate, and wider knees did not change that.

## Figures with the shipped file

One run each at commit 53d970c8, measured offline or after 200 simulated rounds. The overload alarms, the weather's gain and the buildings' totals in the manual are from the selected file.

| Figure | Before | Now | Target |
|---|---|---|---|
| Total of all households, through the protocol | -2.1% / -3.5% | -2.5% / -4.0% | 3% / 6% |
| Of the substations | +0.9% / +8.2% | +1.0% / +7.2% | **Missed** a day ahead |
| Of the untuned households as one cluster, with a new seed | -4.3% / -5.2% | -4.7% / -5.8% | **Missed** at 4 leads; without the cluster it is -2.4% / -5.1% |
| Episodes over 3 times the oracle's error, with a new seed (9377): trained kinds | 0.9% / 4.1% | 0.9% / 4.1% | 3% / 5% |
| Untrained kinds | 2.0% / 12.7% | 2.3% / 13.3% | **Missed** a day ahead |
| The worst mean score at 4 leads; now that of a swapped meter | 1.60 | 1.71 | 1.7; the seed decides |
| The mixed fleet's error over the private model's, training alone and one model for all | 0.994, 0.998, 0.998 | 0.996, 1.000, 1.000, each within 0.006 | |
| R² of two consecutive updates at 2 and 27 days | 0.42, 0.15 | 0.419, 0.154 | No rise |
| With live accuracy at 27 days; with the network at 7, against 0.19 without it | 0.155; 0.17 | 0.154; 0.182 | No rise |
