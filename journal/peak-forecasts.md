# The peak of a forecast, and where a rating lives

**Problem.** On sums of households, the next day's peak exceeded the highest `upper_kw` on 24% to 32% of the origins, and alarms from `load_kw` missed
a third to three quarters of the overloads. The peak needs the joint distribution of all steps. It must work for every model, keep no state, and
cost little beside a forecast of 1 to 3 ms.

## How to join the steps

Measured offline on the private model's forecasts, at 800 to 2,400 origins over each fleet's whole range. Each cell is the share of the next day's peaks under the 90% quantile, and in
brackets the sum of the pinball losses at 50% and 90%, in thousandths of the mean load. Rows of one block share their origins.

| Option | Sums of 10 to 300 households | 5 substations | Buildings | Households |
|---|---|---|---|---|
| The highest `median_kw` and `upper_kw` | 76% (219) | 81% (277) | 81% (66) | 71% (1,116) |
| Independent steps | 91% (195) | 98% (383) | 90% (63) | 90% (786) |
| The quantiles of the last 14 peaks | 84% (202) | 89% (222) | 91% (86) | 89% (643) |
| Autoregressive paths, normal tails | 89% (179) | 95% (217) | 85% (58) | 89% (775) |
| The same, logistic tails | 93% (181) | 97% (228) | 87% (57) | 94% (797) |
| The device's own past errors as paths | 89% (178) | 93% (224) | 88% (57) | 95% (731) |
| *Second block* | | | | |
| Past errors as paths | 91% (159) | 93% (228) | 86% (60) | 94% (795) |
| **Paths that start without an error, correlation from signs** | 92% (166) | 93% (224) | 88% (60) | 89% (858) |
| The same, with a second, slow component | 92% (165) | 93% (224) | 88% (60) | 89% (851) |

Past errors as paths are slightly better, but need weeks of history, and one faulty day becomes 4% of the paths. Signs ignore spikes, and fall back to
independent steps. A stationary autoregression covered 83% on substations at 4 leads, and one that starts without an error 85%. A new output of the network was not tried: it
would not see the weather's correction, or the blend of an incomplete step.

## The tail

With the clusters' models, `benchmarks/forecasting/overload_alarms.py` then gave 81% on the sums and 96% to 97% on the substations, where the target is 85% to 95%.
The guess was that a better correlation would close both gaps. It moved neither by more than two points. The substations' peaks are capped, so a normal tail is too long.
The sums' steps are too low in a cold autumn: in the last ten days only 80% of them lie under `upper_kw`.

| Use of the device's past daily peaks | Sums of 30 to 300; last 20% | 9 substations; last 20% | Buildings | Households |
|---|---|---|---|---|
| None | 85% (116); 79% | 93% (207); 96% | 87% (68) | 90% (852) |
| Only an autoregression on them | 86% (127); 78% | 91% (195); 94% | 93% (87) | 92% (647) |
| Only yesterday's peak and its past changes | 89% (125); 84% | 94% (221); 95% | 94% (93) | |
| Both quantiles, averaged with the paths' by precision | 85% (117); 78% | 92% (186); 95% | 89% (68) | 90% (716) |
| **The geometric mean of both distances from the 50% to the 90% quantile** | 86% (115); 78% | 90% (204); 93% | 91% (68) | 90% (819) |

Averaging has the lowest loss, but it moves the median toward past peaks, which are wrong after every load transfer that the network has learned to follow. The chosen option changes
only the upper tail, by a factor of at most 2. At full weight it covered 94% to 96% of the substations' peaks at 4 leads, so its weight grows with the horizon. No option
reached 85% in the cold spell; that needs unbiased steps or the weather. These fleets were used for the choice, so the manual's figures on them are not independent of it.

Two mistakes showed only in tests on a known process. Rounding to 8 bits turns small errors into zeros; ignoring those overstated the correlation, and the median covered 38%.
Giving every lead the same 505 quantiles capped a day's peak at 3.06 standard deviations, and every probability under 17% became 0 for white noise.

## Ratings

| Option | Result |
|---|---|
| A field of the device's spec | An enrollment is signed data that other nodes receive |
| Encrypted to its node in the signed change | Reaches a remote node without a copy, but adds a cipher and bytes for every receiver. Not built |
| A table in `node.toml` | Every launcher and command would parse 12,500 entries per node of a large fleet. Not built |
| **A file in the node's directory, reread when it changes** | A new node's directory is copied anyway. An existing fleet gets ratings without a restart |

## Figures at commit 07684d0f

### Accuracy

The table has the next day's peak at 6,000 origins in the last 20% of each fleet's range, after 40 simulated rounds, without weather, in one run each with the network's parameters of commit 26ac734f.
A device's rating is the 90% quantile of its earlier daily peaks. Alarms are given as **recall / precision**.

```sh
python benchmarks/forecasting/summed_fleet.py HOUSEHOLDS SUMS --devices 60 --meters 3 300 --seed 78    # 30 300 with seed 77
python benchmarks/forecasting/overload_alarms.py FLEET --horizon 96
```

| Fleet | Peaks under `peak_kw` | Under `peak_upper_kw` | Under the highest `upper_kw` | Overloads | Alarms from `load_kw` | From `upper_kw` and `lower_kw` | From a probability of 0.5 | Of 0.3 | Of 0.1 |
|---|---|---|---|---|---|---|---|---|---|
| 60 sums of 3 to 300 households | 42% | 86.3% | 69% | 52% | 44% / 99% | 90% / 75% | 75% / 88% | 86% / 80% | 97% / 60% |
| 60 sums of 30 to 300 | 34% | 82.4% | 70% | 63% | 66% / 99% | 94% / 83% | 79% / 96% | 89% / 91% | 98% / 74% |
| 9 substations | 66% | 95.0% | 85% | 18% | 41% / 91% | 84% / 48% | 68% / 67% | 77% / 53% | 92% / 37% |
| 129 buildings, hourly | 59% | 93.4% | 82% | 7% | 24% / 82% | 61% / 33% | 37% / 59% | 55% / 38% | 81% / 20% |

The target for `peak_upper_kw` is 85% to 95%. The large sums miss it: their range is a cold spell, in which the steps' forecasts are too low as well.
In it, the probabilities are too low, and on the substations they are too high: a third of the alarms near 0.6 came true. The alarms are about as good as those of `upper_kw` at equal recall;
what the probability adds is the choice of that trade-off. The method was chosen on these meters, though not on the first row's sums.

### Cost

The peak adds about 0.07 ms of CPU time to a batched forecast of 4 steps, and 0.16 ms to one of 96 (`python benchmarks/forecasting/live_accuracy_cost.py --horizon H`).
A node forecasts all its rated devices for each listing. With 3 nodes on three cores of a busy Intel Xeon machine and a horizon of 96, `meshfl overloads` takes
0.5 s for 30 devices and 13 to 15 s for 12,000 (`python benchmarks/runtime/command_times.py run --set horizon=96 --devices N`). `meshfl device rate` takes 4.5 s for 400,000 devices.

## Paths that follow the mean

The large sums' peaks were too low because their steps were. The [calibrated mean](calibrated-mean.md) follows a drift, and the quantiles do not, so the paths now take the mean's level.
Measured after 40 simulated rounds at 2,500 origins, on sums that the manual does not use; cells are as above.

| Option | Sums of 30 to 300 | Substations |
|---|---|---|
| Paths around the median | 83.6% (70.5) | 96.2% (69.9) |
| Around the mean | 85.8% (70.0) | 97.1% (74.7) |
| **Around the mean for a load of one sign** | 85.8% (70.0) | 96.2% (69.9) |
| Around the mean, then toward yesterday's peak plus the 90% quantile of its changes, by precision | 86.4% (71.4) | 96.4% (73.3) |

The brackets here have the 90% quantile's loss only. The last option reaches 93.8% on the substations only if `peak_upper_kw` may lie below a step's `upper_kw`, which no distribution allows.
With new seeds and 6,000 origins, the chosen option covers 83.8% on the large sums and 96.1% on the substations, so both still **miss** the target.
