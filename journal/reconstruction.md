# Reconstructing readings from a leaf's messages

**Problem.** A parent sees a leaf's update unmerged, in consecutive rounds that are one reading
apart. The difference of two sums of products is the newest reading's own term.

`python experiments/reconstruct_readings.py FLEET [--unprotected]` trains ridge and boosted-tree
decoders on half of the 537 Swiss households and scores the other half. Figures are measured R² of
scaled readings, beyond the fleet's mean at that time. The differenced rounds are the 24 after
midnight, with one fixed model. Signatures are decoded by ridge only.

| Source | Protection | 1 day | 2 days | 4 days | 7 days | 27 days |
|---|---|---|---|---|---|---|
| Signature | Two days at least | | 0.27 | 0.24 | 0.20 | 0.18 |
| Profile | None | **1.00** | 0.69 | 0.49 | 0.49 | 0.28 |
| | Noise, and 1.5 days per day type | | 0.44 | 0.40 | 0.37 | 0.25 |
| Two consecutive updates and losses | None | 0.94 | 0.86 | 0.86 | 0.84 | **0.91** |
| | Secret weights in the output layer | | 0.74 | | | 0.79 |
| | Secret weights everywhere | | 0.50 | 0.41 | 0.35 | 0.23 |
| One update, for comparison | Secret weights everywhere | | 0.39 | 0.24 | 0.19 | 0.13 |
| Two consecutive `mlp` updates and losses | Secret sample order | | 0.03 | | | 0.04 |

**Decisions.**

- One day's profile is the readings, so the minimum is 1.5 days of readings: two days with a quarter
  missing. The noise on a slot's sum has at least twice the deviation of one reading.
- A longer minimum history does nothing against differencing. Nor does clipping, which only rescales
  and is active in every row, so its bounds were set by robustness (`forecast-model.md`).
- Secret weights are keyed by a hash of the readings. Equal readings give equal weights, so a
  repeated round cannot be averaged. Extending them to all statistics changed the fleet error by at
  most 0.1% on 11 fleets. Drawing them takes about 20 µs per device.

**Wrong guess.** Weighting the large Gram matrix looked sufficient. The 37 blend and autocovariance
values and the validation loss leaked nearly as much. Autocovariances get a smooth secret gain,
since independent weights would add white noise to the series.

## The range of the secret weights

The range of 0.7 had not been measured.
`python experiments/secret_weight_range.py FLEET` on the Swiss households with 7 days (measured):

| Range | 0 | 0.35 | 0.7 | 0.85 | 1 |
|---|---|---|---|---|---|
| R² from two consecutive updates | 0.86 | 0.39 | 0.23 | 0.20 | 0.17 |
| Error after round 1 | 0.7818 | 0.7818 | 0.7818 | 0.7819 | 0.7819 |

A second run, on other clusters, gave 0.85, 0.41, 0.24, 0.22 and 0.19. The range is now 1, the
largest without negative weights. With 96 consecutive rounds (`--whole-day --days 7`), R² fell from
0.28 at d512fb0 to 0.20. Adding the residual layer's statistics of every device left it at 0.20.

## Forecasts

The former test compared each forecast with each reading. It failed on 5 of 60 data seeds by chance,
and passed a real leak: the forecast of a constant load was the reading times a gain that follows
from the public model.

| Option | Result |
|---|---|
| Round the output to a 2% grid, as the fallback did | Not built. Sixteen values with known gains narrow the interval, and it adds 0.5% of the load to every error (computed) |
| Round the input to 8 significant bits | Kept. Every field, bound and flag is then a function of the rounded readings, which a test checks exactly |

The stuck-sensor flag compares rounded readings too; on exact ones it would confirm a guess. A client
that may also post can still bisect a reading by adding a second one to its step.

**Not tried.** An observer that chooses the models, and a decoder aimed at the origins that a
contribution to the residual layer covers.

## Figures at commit 07684d0f

A leaf's parent and gossip peers see its update before any merge.
`python experiments/reconstruct_readings.py FLEET` trains decoders on half of a fleet and reports the
share of the variance of the other half's scaled readings that they recover (R²; 1 is exact).
Measured on the Swiss households:

| History | Signature | Profile in round 1 | Newest reading, from one update | From two consecutive updates and losses | The same, with the network's | All readings, from one gradient |
|---|---|---|---|---|---|---|
| 2 days | 0.28 | 0.44 | 0.31 | 0.42 | 0.40 | 0.01 |
| 7 days | 0.20 | 0.37 | 0.17 | 0.19 | 0.17 | 0.00 |
| 27 days | 0.17 | 0.25 | 0.11 | 0.15 | | |

The last two columns are from `--network`, in which every device sends the network's gradient and loss in every round. They add only noise for these decoders.
So do the scores of live accuracy: `--accuracy added` moves the R² of two consecutive rounds by under 0.01 either way, as another device's scores do, and they reach 0.00 alone.

A neighbor thus learns the rough shape of a device's typical day and week. It learns neither the load
in kW nor, with these decoders, a single reading. The protections are:

- No signature under two days of readings, and no update or loss under 1.5 days.
- A profile is sent only for a day type with 1.5 days of readings, and with noise.
- Statistics, gradients and losses carry secret random weights that change with every new reading.
- A score of live accuracy has such weights and secret origins. Its unit is its own day's mean load, so it does not tell a high day from a low one.
- The origins and events of a gradient are secret too, and it has 1,024 of the network's 10,000 dimensions.

This is not differential privacy: a better decoder may recover
more. In a large cluster, an update describes only one part of the history, without naming it.
A load that repeats exactly every day equals its profile, up to scale.
