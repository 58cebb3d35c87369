# A second network, and a filter of extreme readings

**Problem.** The [analog network](analog-network.md) failed 64 tests of single series, 35 of which release 0.4.0 passed. The worst forecast a daily
65535 as load. The total of households was 5 to 7% too low, and a forecast cost four times that of 0.4.0.

**Decision.** The shipped parameters stay. A second network had a better mean, but failed as many tests, partly other ones. Faults of absurd size
are now gaps before the network sees them, and the cluster's adapter corrects the mean.

Pairs are 4 leads / a day. Figures are single runs on the tuning meters; [another entry](analog-network.md#figures-at-commit-07684d0f) has the final ones.

## Extreme readings

The network is free of scale, so to it a daily code is a daily timer, and training on both had lost the timers. What separates them is outside
its inputs: a real load leaves partial steps between its levels, varies, and is not megawatts above a few kW.

| Change, each added to the previous | Failing tests |
|---|---|
| None | 64 |
| One or two exact values above an empty range of 30 times (the next reading + 10 kW) are gaps | 59 |
| Varying values above such a range are gaps too, once they have ended, unless they recur daily or weekly | 57 |

No test began to fail. The 10 kW keep a charger with a standby load of 5 W from counting as a fault. The price is a load of over 300 kW that is exactly constant, switches only
at the bounds of steps and has a standby load of under 3%: it is not forecast. Removing the codes from training without a condition delayed a new sensor's first signature.

That price was too high: the rounding makes a load with 0.1% of noise exact, so a pump of 630 kW or a battery on a timer had an overload probability of 0. Comparing unrounded readings would
let posted guesses reveal them. A code must now be 999, or at least 3,000 kW; other levels follow the rule for varying values. A steady load of 3 MW or more was still taken for a code, so a code under 30 MW must now also be a register's limit: 999, 9999, 2^12 - 1 to 2^14 - 1, 3276.7 or 6553.5. A steady load within 0.5% of one of those, or above 30 MW, remains ambiguous.

## The second network

`experiments/second_network.patch` applies to commit 8c234705. Its changes were trained together, so their single gains are unknown:

- 25,000 parameters instead of 11,760, and 15 more inputs, such as the lowest and highest recent loads.
- For the mean: Swanson's estimate from the quantiles, an autoregression of the uncompressed loads, and 15% more weight on underestimates.
- An example's weight no longer depends on a change that its readings leave in doubt. A step to 3 times the load had a ninth of the weight of no step, which biased the mean.
- Weather that persists for longer, more regular loads, frequent spikes, and faults that recur on a few days.
- Analogs are compared at 28 lags of a day instead of 96, and neighbors at 8 instead of 12.

The table is for the network alone. Failing tests are counted with the filter of exact values, except in the second row.

| Network | Failing tests | Households' MAE over 0.4.0 | Their total | Their sums' MAE | Episodes over 3 |
|---|---|---|---|---|---|
| Shipped | 59 | 0.953 / 0.992 | -7.6% / -10.5% | 0.998 / 1.023 | 1.4% / 3.6% |
| Second, 10,000 steps of 240 examples, an earlier mix | 67 | 0.969 / 1.002 | -2.8% / -4.9% | 0.999 / 1.022 | 2.0% / 4.8% |
| Second, 30,000 steps of 400 | 61 | 0.971 / 0.999 | -3.9% / -4.2% | 1.007 / 1.009 | 2.0% / 2.7% |
| Then 34,000 more, with a fifth of regular loads that nearly all have events | 61 | 0.960 / 0.991 | -4.4% / -6.3% | 0.986 / 0.994 | 1.8% / 2.9% |
| The mean of the last two sets of parameters | 74 | | | | |

The longest run passed the tests of skewed loads and of most added loads. But it forecast a young solar site as idle for a day, and 7.5 kW for a timer of 4 kW that
started early, which the shipped network gets right. The steps of a single household, 21 of the failures, stayed in every run: the median follows within a day, but the mean does not.
The guess that capacity and a training mix aimed at the failing series would remove them was wrong. Each run passes another subset.

A forecast of the second network took about 0.7 ms in a batch, a fifth less than one of the shipped network.

## The mean

A [calibration](calibrated-mean.md) has since replaced the adapter's terms below.

The bias is in the training, not in the real meters: on generated households the shipped network is 4 to 5% too low, and on generated bursts up to 30%.
A likely cause is that an example's weight is the inverse square of its usual error, so a smooth load with a fault outweighs a spiky load that looks the same.

| Option | Households' total |
|---|---|
| The shipped network alone | -7.6% / -10.5% |
| With its mean moved out to Swanson's estimate (rejected) | -7.4% / -9.4% |
| With a cluster's adapter after 200 rounds | -4.4% / -5.0% |
| **The same, with 30% more weight on underestimates in the adapter's gradient** | -3.0% / -3.2% |

That weight leaves the median's error as it was. It gained less on the final meters, at most 1.4 points and nothing for single households. It also raises the mean of loads with wide
symmetric errors: the substations' day-ahead total went from +4.8% to +6.6% in the protocol.

`experiments/long_tail_weight.patch` applies the weight toward the quantiles' longer tail instead. The table has the day-ahead totals after 200 rounds of the protocol, in one run each.

| Weight | Substations | Households | Another build of the mixed fleet |
|---|---|---|---|
| None | +3.0% | Not measured; 1.6 points below the next row when 66 train as one cluster | +2.8% |
| **On underestimates** | +6.6% | -5.4% | +5.8% |
| Toward the longer tail | +2.4% | -6.7% | +4.5% |

The patch only moves the missed target from the substations to the households, so it was not adopted. The mixed fleet's total is mostly that of its 9 substations, and is +5.9% without any cluster.
The manual's +13% did not recur on this build, whose homes have a fixed UTC offset; the cause of the difference is unknown.

With the second network, 2.5 times the adapter's rate, or 4 times its steps, changed no fleet's MAE by more than 0.4% for the better,
and some by 2% for the worse. So more training is not what clusters lack in order to gain over one model.

## CPU time

An autoregression needs only the correlations up to its horizon, so dot products replace two transforms, and one solve replaces an inverse. Both give the same forecasts.
The network was one stage of a listing, which therefore sized its batches at about 12 devices and paid the fixed cost of 4 ms for each. It now pauses four times per chunk of 48 rows.

The guard and the peaks took about what this gained. On a busy machine, a batched forecast took 0.84 to 0.98 ms before all three and 0.89 to 1.14 ms after. The forecasts of a live cycle at 4,000 devices took
2.8 and 2.0 s before, and 2.1 and 2.5 s after, in alternating runs. The analogs' features are the largest part, and sampling their lags needs new parameters.
