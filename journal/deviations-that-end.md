# Deviations that can end

**Problem.** The network [took the last hours for a permanent step](bugs/deviation-taken-for-permanent.md). During real runs of zeros, its 80% interval covered 32% of the next day. Its training events
have no duration, few of its generated days are overcast after clear weeks, and its loss fits two outcomes badly.

**Decision.** The network stays. While a deviation is under way, a perceptron weights the network's forecast against five alternatives, and the served mean and quantiles are those of the mixture.

- The alternatives are the usual day (of all days, and of the newest three), the newest residual, a recurring one, and a residual that follows the daylight until sunset.
- It is trained by likelihood, on generated loads with ending steps and outages, overcast days, holidays and cycling loads. A change that ends outlasts t hours with probability 2 / (2 + t);
  10% of the steps and 3% of the outages are permanent. No alternative may end a deviation sooner than that.
- A path of the peak keeps one outcome. The part of a bound that exceeds the noise of its time of day has one rank at all leads.

Updates and validation use the network alone. So stored versions keep their adapters, no message changes, and nodes of 0.5.0 train one cluster with newer ones: on six generated
meters, both gave bit-identical versions and scores at horizons 4 and 96. During a rolling upgrade, only the served forecasts and their live accuracy differ by release.

## Results

Measured offline, in one run each, with a model after 3 rounds. The meters are the substations, households, sums of households and buildings of the manual. Each row has 630 to 6,400 episodes, and
real zeros 212. Injected transients last 45 minutes to 48 hours. The design was tuned on other episodes of the same meters. The first three columns are from prototypes on 0.5.0.

| A day ahead | 0.5.0 | Network trained on these events | Mixture without the daylight | **Shipped** | Target |
|---|---|---|---|---|---|
| Coverage during real runs of zeros | 32% | 69% | 71% | **71%** | 70% |
| Coverage of [two-hourly meters](bugs/sparse-meter-between-readings.md) | 25% | 65% | 64% | **79%** | 70% |
| Pinball loss in a transient outage | 0.421 | 0.230 | 0.203 | **0.192** | 0.21 |
| False alarms after an overcast morning | 305 | 186 | 207 | **103** | 120 |
| Pinball loss, unchanged meters | 0.108 | 0.106 | 0.107 | **0.107** | 0.108 |
| A permanent step after 30 hours | 0.126 | 0.130 | 0.130 | **0.129** | 0.132 |
| After 6 hours | 0.180 | 0.214 | 0.210 | 0.210 | |
| After 1 hour | 0.200 | 0.257 | 0.255 | 0.250 | |
| A transient step | 0.251 | 0.174 | 0.173 | 0.176 | |

The cost is in young permanent steps, and in alarms at a probability of 0.5. The cells are false alarms and misses at 0.5, and misses at 0.1.

| Episodes (overloads) | 0.5.0 | Shipped |
|---|---|---|
| Unchanged (1,342) | 590, 701, 172 | 501, 751, 179 |
| Overcast morning (136) | 305, 41, 17 | 103, 70, 16 |
| Transient outage (121) | 1, 120, 115 | 3, 121, 72 |
| Real zeros (78) | 13, 65, 59 | 7, 73, 54 |
| Real deviations (618) | 290, 68, 20 | 238, 95, 25 |
| Permanent step after 1 hour (651) | 40, 151, 63 | 22, 211, 70 |
| After 6 hours (652) | 49, 98, 32 | 33, 128, 36 |

With all changes, the day-ahead mean of the households is 1.7% too low instead of 1.1%, and that of their sums 2.2% instead of 2.0% (tuning episodes, meters weighted equally).

`python -m benchmarks.forecasting` now has ending outages, ending transfers and overcast days, but has not been run with them on real meters.

A forecast takes more time. These are the medians and ranges of three alternating runs on a shared host, in ms, on generated loads. The ranges overlap; within a pair of runs, the ratio is 1.0 to 1.5.

| Leads | Batched, before | After | Alone, before | After |
|---|---|---|---|---|
| 4 | 1.05 (1.02 to 1.55) | 1.32 (1.16 to 1.82) | 8.9 (8.1 to 12.4) | 11.0 (9.9 to 15.4) |
| 96 | 5.5 (5.3 to 9.5) | 8.1 (6.1 to 9.2) | 13.9 (13.6 to 22.5) | 20.3 (17.3 to 23.7) |

## What each change gained

False alarms after an overcast morning, on the tuning episodes and without a cluster. Each row adds to the previous one.

| Change | False alarms |
|---|---|
| 0.5.0 | 305 |
| The mixture, with alternatives only where they lie far from the network's forecast | 230 |
| The daylight alternative and its features, with twice the overcast days | 116 |
| Holidays, and no daylight alternative if the night deviates too | 123 |
| A noise limit for each time of day, instead of one for the device | 95 |
| Features of the dawn and of rest days, more steps on solar sites, and skewed components | 67 |

The final episodes have 103, so part of the last gains is selection, or the cluster's model.

## Rejected

| Option | Result |
|---|---|
| Training the network itself on these events | The table's second column. 32 tests failed anew, an outage's upper bound reached 163 kW for a load of 100 kW, and every stored adapter would be lost. Nodes of 0.5.0 could not train with newer ones |
| The mixture without the daylight, on a network that was fine-tuned with overcast days | 167 false alarms; 21 more tests failed |
| A rule for a deviation's age, with the prior as the weight | 256 false alarms |
| 10% of permanent outages | A pinball loss of 0.225 in transient outages, against 0.189 |
| Holidays as a flat base load | The perceptron learned the flatness, and kept a realistic Monday holiday for Tuesday |
| Learning that a solar site's season changes during a long gap | One test still failed, so such a site is not mixed for a week |
| A noise limit at the 80% or 90% quantile | 53 or 80 false alarms instead of 95, but more misses of real steps |

## The calibration

Two tests had [begun to fail](bugs/calibration-lottery.md). Training with mild steps, as in a cold spell, fixed the day-ahead total in all six runs at the usual weight decay, but both runs on which all forecast tests ran broke others by a few percent.
More weight decay made the runs agree, and follow steps too little. A perceptron that imitates the mean of four runs failed three tests of a household's steps. Choosing among these would repeat the former selection, so none is shipped.

## Shipped files

| File | Origin |
|---|---|
| `mixture.safetensors` | `mixture_training` with its defaults, in the commit that adds it: one run of about 15 minutes of CPU time (NumPy 2.4.6, AMD EPYC). Only a run of 30 groups was repeated, with equal bytes |
| `calibration.safetensors`, the network and the basis | [Unchanged](calibrated-mean.md#which-run-is-shipped) |

No seed was chosen, and no parameter was fitted to real meters. But the mixture is the fifth design of events and features, and the tests and the tuning episodes guided each one. So the tests are no independent evidence for it.

## Tests that changed

These asserted that the mean follows a young step, which no calibrated forecast does if such a step can end: under the prior, a step to 0.3 times the load that is two hours old raises the next hour's mean by 20%.

| Test | Now |
|---|---|
| `test_a_step_is_followed_from_two_hours_on` | After 2 hours, the first hour's median, and the interval at all leads. After 30 hours and a day ahead, the median |
| `test_a_short_history_keeps_following_a_step_or_its_end` | The median in the first 9 hours |
| `test_two_hourly_readings_make_a_step` | The median |
| `test_a_forecast_follows_the_lasting_load[step]` | The first median, and the upper bound at all leads |
