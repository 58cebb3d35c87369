# A forecast model that trains in one round

**Problem.** Time to model is the bootstrap plus the rounds to come within 3% of central training.
Plain SGD needed 3 to over 20 rounds in the prototype. Summed normal equations need one, but a Gram
matrix of 1.6 kB holds only 24 features, while a competent ridge reference has over 250.

**Choice.** Four linear stages whose statistics each have a compact form: a diagonal one for the
calendar profile, 3 by 3 for the blend, Toeplitz for 24 lags, and a full one for 20 output features.
In round 1 a device substitutes its own solution for the earlier stages, so all four fit at once.
Fitting the blend per device at forecast time was rejected: it would hide a private correction in
the figure that is meant to exclude one.

All figures are measured offline, one seed each. Unless stated, they are error over that of ridge
pooled per true group, on 300 to 680 generated devices, 129 buildings or 270 Swiss meters, with one
thing changed at a time in the model of that moment. Current figures are in `docs/reference/benchmarks.md`.

| Change | Without | With | Kept |
|---|---|---|---|
| Blend of same weekday and recent days: group closed on Mondays / buildings | 1.251 / 0.900 | 0.938 / 0.880 | Yes |
| Yesterday as a third blend term: dusk-to-dawn lighting | 1.307 | 0.974 | Yes |
| Following days, instead of the window's last days, stand in for the missing past: same | 1.260 | 0.974 | Yes |
| Negative blend weights forbidden: fixed cycle | 1.362 | 1.054 | Yes |
| Spikes removed from the inputs: `nuisance`, round 1 | 0.898 | 0.863 | Yes |
| Anomaly times time of day as features: `regional` | 0.924 | 0.913 | Yes |
| Day mean of the anomaly, or a second lag, as a feature: `regional` | 0.915, 0.914 | 0.913 | No |
| Newton step times 1.7: Swiss, round 2 | 0.954 | 0.949 | Yes, 1.6 |
| A local Newton step before round 1: `regional` / spike loads over their reference | 0.918 / 1.35 | 0.917 / 1.21 | No: a second Gram matrix, and it saves no round |
| Cluster profile: `regional` / `mixed-history` / identical shifts with 11 days | 0.913 / 0.932 / 1.189 | 0.914 / 0.925 / 1.022 | Yes |
| Tighter clipping: error added by one spiking sensor among 20 | 10% | 1.6% | Yes; Swiss round 1 loses 1.4% |

The profile is the doubtful one. It gains nothing with a month of history, and costs 788 bytes in
one update of 16 and a third of the model file. It stays for new sensors and short histories.

## Wrong guesses

- **A strong profile prior.** Estimating its weight from step-to-step variance gave up to 40 days,
  and 0.938 in round 1 on `regional`. Variance of levels gave 0.918. Weather that devices share still
  inflates the estimate, so it is capped at one day.
- **That the own generator was enough.** The first scores on the independent generator, before any
  change (error over the reference; fleet / worst group):

  | Fleet | Round 1 | Round 3 |
  |---|---|---|
  | county | 1.011 / 1.014 | 1.000 / 1.001 |
  | farm-lines | 1.088 / 1.268 | 1.013 / 1.064 |
  | metropolis | 1.037 / 1.636 | 1.011 / **1.618** |
  | new-rollout | 1.067 / 1.072 | 1.006 / 1.007 |
  | one-suburb | 1.027 / 1.027 | 1.001 / 1.001 |
  | process-plants | 1.013 / 1.044 | 1.001 / 1.002 |
  | rare-loads | 1.015 / 1.427 | 1.008 / **1.446** |
  | winter-homes | 1.015 / 1.025 | 1.001 / 1.001 |
  | work-weeks | 1.008 / 1.012 | 1.000 / 1.001 |

  Street lights would never have met the target. Drifting switch times and sensor defects were added
  to `experiments/ridge_favoring_fleet.py` and fixed there. Later scores on the independent generator
  use a new seed, but are no longer blind.
- **That a descent step cannot fail.** After a cluster-wide change of behavior, the new
  autoregression met an output layer fitted to the old one: loss 2.61 against the head's 0.355. The
  candidate was rejected, and recomputed identically for ever. The layer now restarts when the
  autoregression changes that much (0.071 after one round). For any model, a retry also offers a step
  that halves each time.
- **That arithmetic was the cost.** A first update took 1,070 µs in a fresh process, because glibc
  trimmed the heap after every batch. Raising its threshold gave 340 µs, together with a per-device
  Gram loop. The arithmetic is about 2.5 MFLOP, or 40 µs at 64 GFLOP/s (computed); the rest is
  elementwise NumPy passes, hashing and call overhead.

## Correction and baselines

Served over cluster error on Swiss / buildings: 0.875 / 0.956. A penalty of 50 or 600 origins instead
of 200 gave 0.866 / 0.954 and 0.883 / 0.957; three folds 0.872 / 0.955; two Newton steps instead of
three 0.877 / 0.956 (kept). With under 4 days the correction first did harm (buildings: 0.0735 against
0.0660 without it), through features that had hardly varied yet. A floor on their penalty gave 0.0661.

The penalty of the local ridge baseline is the best of 7 values on the held-out data of 6 fleets,
which favors the baseline. With 3 days, a penalty of 1 instead of 300 would have made it 8% worse.

## Still open

`training-kernel.md` continues from here.

- Swiss households with under 4 days gain 8% over local ridge; the goal was 15%.
- After 6 rounds, an exact 5-hour cycle stays at 1.07 (15 minutes), 1.12 (hourly) and 1.37 (11 days);
  hourly dusk-to-dawn lighting at 1.29; closed Mondays with 11 days at 1.13. Negative blend weights,
  which would extrapolate the drift, gave 1.27 for the lighting. A day ahead, the exact cycle is at
  1.3 to 2.5, since distant leads share their output weights.
