# One serving path, without screening rules

**Problem.** At commit 0472691 a device screened its readings with hand-written rules, and corrected its model with
private regressions that it fitted every two days, cached and stored. Ten known issues were wrong forecasts after load transfers,
new loads and sensor faults, and each new rule had broken another case. The journal's entries on bands, shifts, placeholders, fits and
intervals describe that code.

No measure showed how often the rules failed, so `benchmarks/forecasting/` came first. On the meters used for tuning, 14% of its
episodes at 4 leads had over 3 times the oracle's error, and 20% a day ahead. The worst had 3,570 times.

**Decision.** Every model takes one path: rounding, the model as one expert of the analog network, and the bound. It keeps no state. That
removed about 2,100 lines of the product, with the fit cache and the background task. [Another entry](analog-network.md#figures-at-commit-07684d0f) has the final figures.
The following ones are single runs on the tuning meters, with parameters from 6,000 training steps.

| Change by itself | MAE over 0.4.0 at 4 leads, five fleets | Episodes over 3, at 4 leads / a day |
|---|---|---|
| 0.4.0 | 1 | 13.9% / 20.4% |
| The network alone, which is the local fallback | 0.96 to 1.01 | 1.4% / 5.0% |
| With a trained `linear` model as its expert | 0.95 to 1.01 | 1.7% / 4.6% |

The fallback is within 2% of the cluster's forecast on every fleet, so no device trains a private model.

## What it costs

- **CPU time.** A forecast in a batch took 0.26 ms and takes 0.9 ms; a single one took 2.3 ms and takes 5 ms. The fit of 7 ms is gone.
  The profile is flat: no function has over 7%. A call has a fixed cost of about 4 ms, so batches of 1, 6, 12 and 24 take 5.3, 1.5, 0.9 and 0.9 ms per device.
  The first design paused every 8 devices within a batch, which paid that cost too often. A listing now sizes its whole batch for a stage of 12 ms, instead of 8.
- **Reports.** The rules replayed 96 origins in one pass, and the network cannot. A report on 500 devices with `--predictions` did not finish in 240 s on shared cores.
  That file must have every origin, so it is slow, and uses worker processes sooner. Without it, a report replays at least 32 origins per device. The model's error is known at all origins,
  and is subtracted on the sample as a control variate. Batching the origins of one device into one call keeps small reports quick: 8 s for 60 devices, against 5 s before.
- **Single series.** The rules were written for the series in the tests, and the network fails some of them. [The list](forecast-tests-replaced.md) says which.
  Naming each failing kind of series for the training mix cut the failing cases from 95 to 67 in one retraining, with no rule.

## The bound

It was 1.8 times the lower of the second highest reading and a peak that the band had fitted. Only the first part remains, also for new sensors.

The network's mean of an intermittent load could be 0 beside a positive upper quantile. No distribution has those values, so the mean is clipped to the range that the
quantiles and the bound allow. That fixed 8 failing cases.

## A new sensor's readings

With few readings, the best forecast is the newest one, and 8 significant bits hide nothing of a whole number under 256. A client that could only read obtained
15 of 16 readings.

| Option | Result |
|---|---|
| Refuse forecasts for a day and a half | Not built. Programs read `origin` to confirm their first posts, and a new sensor would have no forecast |
| Noise from a secret of the device | Not built. Equal readings would give different forecasts, and no report could replay them |
| Noise keyed by the readings | Not built. A client can try all whole numbers for the first reading, then for the second |
| 4 significant bits for a new sensor | Computed: up to 6% of error at any load, and whole numbers under 16 kW stay exact |
| **Intervals of 4 kW, with 2 to 8 significant bits** | Whole numbers from 4 kW on share an interval, and loads over 512 kW lose nothing |

The cost is in the first two days. At the first lead, the buildings' error was up to 1.16 times that of repeating the exact reading, and had been 1.00.
Over four leads it was up to 1.09 on the first day, and 0.67 on the second, against 0.77.

This does not make forecasts private. A steady load's forecast still rounds to its reading, since any accurate forecast must.

## Faults in signatures and training

The linear stages and the signature sum over the whole history, so they still need a filter. The former one had 242 lines and served the forecasts too. `ended_faults.py` has 70.
On the first 3, 7, 14 and 28 days, neither changes a device of five generator scenarios or a building. Of 537 households, the former changed 3 to 6, and the new one changes 6 to 9,
by at most 52 readings where only it applies.
