# How a cluster trains the analog network

**Problem.** The network has about 10,000 parameters, or 10 kB at one byte each. That is a radio's whole budget for a round, every relay
forwards every cluster's model, and witnesses keep every version. A gradient needs about 1.5 ms per example, whereas a member's linear update takes 0.15 ms in all.
Validation did not cover the former residual layer, so one false update raised the served error by 31%.

Current figures are in `docs/reference/benchmarks.md`. The figures here are offline, on the meters with an even index, unless they name the protocol.

## Designs

`experiments/adapter_variants.py` gives each design 13 steps with 16 contributors, on the same examples. Each pair is the held-out MAE and the loss on
injected events, relative to the shipped parameters; two seeds differ by about 0.003 and 0.01.

| Design | Bytes in a version | Households, 4 leads | Buildings, 24 leads | Household sums, 24 leads |
|---|---|---|---|---|
| Output layer, Newton steps on summed Kronecker factors | 900 | 0.991, 1.10 | 0.996, 1.18 | 1.002, 1.22 |
| Rank 11 in each layer's singular vectors | 1,100 | 0.993, 1.00 | 0.997, 1.00 | 1.004, 0.99 |
| Whole network, orthogonalized steps | 10,000 | 0.991, 1.02 | 0.997, 1.01 | 1.011, 1.01 |
| The same in the adapter's radio bytes, which allow one step | 10,000 | 0.993, 1.00 | 1.008, 1.00 | 0.999, 1.05 |
| Adapter of 256 coordinates | 256 | 0.989, 1.03 | 0.996, 0.98 | 1.010, 1.00 |
| **Adapter of 1,024** | 1,024 | 0.987, 0.99 | 0.997, 1.00 | 1.005, 0.98 |
| Adapter of 4,096 | 4,096 | 0.988, 0.99 | 0.998, 1.00 | 0.999, 0.99 |
| 1,024, without injected events | 1,024 | 0.987, 1.02 | 0.997, 0.99 | 1.010, 1.02 |
| 1,024, twice the steps | 1,024 | 0.986, 0.98 | 0.998, 0.99 | 1.005, 0.98 |
| 1,024, twice the contributors | 1,024 | 0.986, 0.98 | 0.998, 0.99 | 1.003, 0.98 |

The adapter's directions are the products of each layer's Kronecker eigenvectors in which gradients on generated loads vary most. It is as accurate as the
whole network in a tenth of the bytes. The output layer alone is nearly as accurate, but loses 10 to 22% on events.

A well pretrained network leaves little to gain. From a network with only 1,000 steps of pretraining, 25 steps gained 5.4% on households with the adapter, 5.0% with the whole network
and 1.0% with the output layer. All sums of households share one month's weather, so they overfit it, and the cold spell after it costs them 0.5%.

A version holds only the adapter, and names the digest of the shipped files in its tensor's name. Storing the whole network in each version would have cost a witness 350 MB a year (computed). A release
that ships other parameters [resets the adapter](private-model.md#versions-of-another-network).

## What each change gains

| Change | Gain by itself |
|---|---|
| Clipping gradients, instead of normalizing them | Smooth loads take shorter steps: 1.008 became 0.996 on household sums at 96 leads |
| A third term that moves the mean against its average error | The households' bias on the training range fell from -5.3% to between -1.4% and -2.7% in 24 steps, at the same MAE |
| A step every 16 rounds, not every 8 with half the contributors | The same error (0.992 and 0.993), and half the validations |
| About 10 contributors, not one member in 16 | With 12,000 devices on 3 nodes, the network's round took 8 s, where it had taken 18 to 24 s at a similar load |
| Each cluster trains in its own round, set by its profile's peak | The longest round fell from 8.8 s to 3.6 s, against a median of 2.0 s. It was 3.9 s in 0.4.0 |
| Examples are built 6 at a time | A one-device node's peak fell from 103.2 to 97.4 MB, for about a third more CPU time per gradient |

## Validation

Scoring the served forecast costs a member 20 ms, and the linear stages 0.6 ms. The protocol uses only ratios of losses from one call. So the loss is the linear stages',
changed by the relative difference in served pinball loss only if the adapters differ.

| Option | Result |
|---|---|
| Add the absolute difference of served losses | It showed half of the harm: 1.07 for a true 1.14, since the served error is below the linear one |
| The same origins while readings do not change | An old version that was lucky on them stayed the best in 52 to 91% of the rounds, and members then scored two networks |
| **Relative difference, within 20% per member, on origins that depend on the head** | See below |

In 200 rounds of the protocol on the households and the mixed fleet, at two horizons each, the limit of 3% failed sound versions in 3 of 5,572 validations, never twice in a
row. Without the bound of 20%, and with steps in every 8th round, it had failed 13 of 1,393 on the households at 4 leads. Clusters of under 9 members were not measured.

The mean gradient is clipped to a norm of 0.4, under twice that of a correct one, so one false update moves no further than two correct steps. A random false gradient, repeated 6 times, did no measurable harm.
Sign-flipped steps add up, and validation against the best version stops them within 6% (`tests/learning/test_adaptation.py`).

## Wrong guesses

- Bytes were expected to limit learning. CPU time and the noise of few examples do: four times the coordinates gain nothing.
- The rate that suited the poorly pretrained network, 4, was four times too high for the next one, and cost household sums 2%.
- Whitening the adapter with the dense Fisher matrix, or its top 32 directions, gained nothing over the Kronecker scales, and diverged at higher rates.
- One step made a young sensor with a flat load 9% worse. Shifting the expert's clock in the injected events, so that the network would keep distrusting it, changed nothing. The
  cause was noise, which shorter steps with few contributors and better pretraining removed.

## Radio bytes

`analog` seemed to cost 10.2 kB a round where `linear` cost 7.0, but those were two benchmarks. On one (`benchmarks/radio/fleet_rounds.py --devices 1000 --intervals 20`, simulated) they cost 7.3 and 7.2 kB.
The bytes were in the output layer's statistics, 290 of an update's 338 values, which one new reading in 2,688 hardly changes. `analog` now sends them in rounds 1 to 5 and then in every fourth.
On `benchmarks.radio_field` with 1,000 devices and restarts, that lowered the mean from 9.5 to 7.5 kB: updates fell from 2,174 to 908 bytes, and pushed models from 654 to 457.

## Figures at commit 07684d0f

### Accuracy

Error is the MAE of `median_kw` over the device's mean absolute load. The table has the forecasts of nodes at 6,000
origins in the last 20% of the time range, after 200 rounds of the simulated protocol on the rest. Each row is one run.

```sh
RELEASE_0.4.0/bin/python benchmarks/forecasting/served_accuracy.py FLEET --horizon 4 --output old.npy
pip install torch==2.13.0 chronos-forecasting
python benchmarks/peers/chronos_peer.py FLEET chronos.npy --dtype bfloat16
python benchmarks/forecasting/served_accuracy.py FLEET --horizon 4 --seed 7 --peers old.npy chronos.npy
```

| Fleet | Horizon | Error | Over 0.4.0 | Over Chronos-2 (95% interval) | Coverage | Bias |
|---|---|---|---|---|---|---|
| 531 Swiss households | 4 | 0.4987 | 0.963 | 0.961 (0.935 to 0.989) | 77.4% | -5.1% |
|  | 96 | 0.6671 | 0.991 | 1.017 (1.007 to 1.030) | 78.4% | -5.4% |
| 129 campus buildings, hourly | 4 | 0.0517 | 0.960 | 1.003 (0.985 to 1.023) | 79.6% | +0.1% |
|  | 24 | 0.0664 | 0.958 | 1.015 (1.000 to 1.032) | 79.3% | +0.4% |
| 9 substations with solar and wind | 4 | 0.1973 | 0.984 | 0.995 (0.981 to 1.008) | 80.7% | +2.2% |
|  | 96 | 0.4897 | 0.965 | 0.960 (0.951 to 0.969) | 82.3% | +6.6% |
| Mixed, hourly | 4 | 0.2665 | 0.966 |  | 78.6% | +1.0% |
|  | 24 | 0.3059 | 0.978 |  | 76.7% | +13.0% |

The targets are 0.96 of 0.4.0's error at 4 leads and 0.98 at a day, no fleet over 1.01, at most Chronos-2's error, a coverage of 77% to 83%, and a bias within 3%, or 6% at a day.
Only the buildings reach 0.96, and Chronos-2 is ahead in three rows. The households' total is too low at 4 leads. A day ahead, the totals with substations are too high;
their import and export nearly cancel, and 0.4.0 has +6.1% on the mixed fleet.

Chronos-2 is a pretrained model of 120 million parameters that sees the same 2,688 steps; it is scored on 2,000 of the origins.
Coverage is that of `lower_kw` to `upper_kw`, and bias that of the sum of `load_kw`. The 5 Swiss meters whose load grows over fivefold are omitted.
The Swiss range holds a cold spell, in which yesterday's total is itself 3.5% too low. About half of each fleet's meters were used for tuning; serving scores the others, and their sums. `benchmarks/forecasting/summed_fleet.py` writes a fleet of sums.

The buildings are from the Building Data Genome Project (C. Miller, MIT license). The households are
from the Residential Energy Consumption Dataset (A. Weigert, K. Hopf, N. Weinig and T. Staake,
University of Bamberg, 2020, CC BY-SA 4.0). The substations are from OpenSTEF's offline example (MPL-2.0).
`benchmarks/forecasting/public_fleets.py` imports SimBench's load profiles (Meinecke et al.; the `simbench` package) and 17 homes: the net
load of CityLearn 2022 (EPRI and the University of Texas at Austin; the `citylearn` package) with 4 kW of solar each.

A report compares these methods. `benchmarks/peers/central_lightgbm.py` adds one LightGBM model on all raw readings.

| Name in reports | Meaning |
|---|---|
| `served`, `cluster` | The network's median, and the forecast of the cluster's model alone |
| `global` | The same model, trained centrally on up to 600 devices of all clusters |
| `local`, `global_ridge` | Ridge regression per device, and for all devices, on 24 lags, the loads a day and a week earlier, and calendar terms |
| `persistence` | The last reading |

The **reference** of time to model is, for each true group, the better of the same model trained to
convergence and a ridge model, both trained centrally. The target is 3% for the fleet and 10% for
every group. It applies to `cluster`, which for `analog` is the linear stages.

| Fleets | Target met (`benchmarks/forecasting/forecast_accuracy.py`) |
|---|---|
| 15 generator scenarios without drift, `--members 4096` | All in round 1 |
| 9 from `benchmarks/clustering/independent_fleets.py --devices 2000 --seed 41` | 8 in round 1, one in round 2 |

Loads that consist of rare spikes need 2 or more rounds. For exactly periodic loads, and noise-free lighting that follows the
sunset, `cluster` can stay up to 22% above pooled ridge; `experiments/ridge_favoring_fleet.py` writes such a fleet. Training on
parts (`--members 4096` forces it) adds up to 0.7% to a fleet's `cluster` error, and up to 8% to that of a group with exact cycles.

### What the fleet adds

The mixed fleet has 100 households, 100 buildings, and the 9 substations and 17 homes with solar generation, at hourly
steps over 7 weeks. The table gives the served error relative to three baselines. `alone` is the same training by one device,
and `unclustered` that of all devices as one cluster. Reports list these two under `error_by_history`.

```sh
python benchmarks/forecasting/mixed_fleet.py MIXED HOUSEHOLDS BUILDINGS SUBSTATIONS HOMES
python benchmarks/forecasting/served_accuracy.py MIXED --horizon 4 --collaboration
```

| Horizon | Over the local fallback | Over `alone` | Over `unclustered` |
|---|---|---|---|
| 4 | 0.994 | 0.998 | 0.998 |

These devices have over 5 weeks of history, from which the shipped network already forecasts well. The buildings gain most: 3% over the local fallback, and 1.9% over `alone`.

### Cost

Measured with `python benchmarks/forecasting/learning_kernels.py` on one core of a busy Intel Xeon machine, with 22 days of readings, in one run.
Serving gives the cost of forecasts.

| Operation | CPU time |
|---|---|
| Update per device in a cluster of 512 or more, first round / later rounds | 190 µs / 150 µs |
| The same in a cluster of under 256 | 370 µs / 380 µs |
| Merge of two updates | 3 µs |
| Gradient of the network | 50 to 80 ms |
| Validation of one model / of two with different adapters | 0.6 ms / 19 ms |

The network's training costs each cluster 1 to 2 s of CPU time in 16 rounds, whatever its size. With 12,000 devices on 3 nodes, a round takes about as long as with release 0.4.0
(`benchmarks/time_to_model.py --rounds 21`). Simulating a few hundred devices takes up to twice the CPU time.

On a simulated radio mesh of 1,000 devices with 5% restarts an hour, a device sends 6.6 kB a round, against a budget of 10 kB. Updates and models are 1.7 kB of that:

```sh
python -m benchmarks.radio_field --meshes regional --devices 1000 --seeds 1 --conditions restarts --intervals 32 --list-messages
```

Resident memory of a one-device node with weather after 18 rounds, measured once with `python benchmarks/runtime/forecast_memory.py`. The target is 100 MB.
After 1,200 rounds at intervals of 0.1 s, the peak at a horizon of 96 was 98.8 MB. The same growth takes a horizon of 192 to the target, and with holidays over it.

| Horizon | Peak | Idle |
|---|---|---|
| 4 | 95.1 MB | 92.8 MB |
| 96 | 95.6 MB | 93.2 MB |
| 192 | 96.9 MB | 93.9 MB |
| 192, with holidays | 99.4 MB | 96.2 MB |
