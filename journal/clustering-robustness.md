# Clustering under variation within groups (format 2)

## Problem

`benchmarks/clustering/nuisance_fleets.py` was written without reading the clustering code. On its first run,
format 1 passed 112 of 148 separable fleets and split 4 of 36 uniform ones. Most misses joined groups
that differ in the weekend. The splits were noisy sensors and devices that had seen no weekend.
All figures are measured. `signature.md` and `stopping-rule.md` describe format 1.

## Result

| Fleets | Format 1 | Format 2 |
|---|---|---|
| `cluster_nuisance.py`, fresh seeds from 1000 | 153 of 180 | 167 |
| The same, tuning seeds under 380 | 233 of 286 | 264 |
| Independent generator, 200 and 2,000 devices (never read or tuned to) | 17 of 18 | 18 |
| `experiments/random_fleets.py`, tuning seeds | 87 of 150 | 88 |
| The same, uniform | 57 of 60 | 59 |
| A throwaway generator of named load kinds, used for tuning | 175 of 199 | 177 |
| Built-in scenarios with 5 or 11 days | 29 of 30 | 27 |

The gain is thus mostly on the generator that prompted it. The tuning rows precede the last changes,
among them a weekend tolerance of 0.65 instead of 0.5, because one `nuisance` fleet (seed 300) split.

## Changes

| Change | Effect by itself |
|---|---|
| A garrote instead of a soft threshold on the weekend effect | 119 to 128 of 148 |
| A sketch of the residuals, so that only unrelated weather discounts a distance | 124 to 128 of 148; 86 to 93 of 150 on `random_fleets.py`, with more splits |
| Subtracting a sensor's rounding power | 126 to 128 of 148. Subtracting all of it overcorrects |
| Defect tolerance and a flag for a missing day type (measured together) | Uniform fleets: 52 to 59 of 60 |
| 71 supernodes contracted to 50, instead of 96 to 72 | 591 to 588 passes of 695; summaries a quarter smaller |
| A change point in the daily shape | A move takes 8 to 10 days instead of 25, a merge 9 instead of 29 |
| Move hysteresis relative to the distance; stricter repartitioning of a continuum | Households: 0.27% to 1.07% a day before, 0.12% to 0.14% after. Buildings: no gain, about 0.3% over 62 days |

The drift benchmark had reported 16 and 26 days for format 1. It counted rounds, which restart in a
new cluster, while the replay follows epochs. The corrected 25 and 29 are for 200 devices.

Planning again from the same summary replaced the partition in 18 of 300 small fleets, since
hysteresis changed the order of joins. A partition that a fresh plan confirms now stays: 0 of 300.

## Failures and wrong guesses

- **A principal axis per supernode** was expected to be the main fix. It gave 594 against 591 passes
  of 695, and 12 against 24 fleets with too many clusters on three of the sets, for 48 more bytes each.
- **Searching each cluster again for a cut** undid some greedy joins but cut off tails: 257 against
  265 of 286, with 8 uniform fleets split against none.
- **A larger gap along a time shift** joined groups whose peaks are an hour apart: 174 against 179.
- A looser rule inside the recursion, a threshold by sample size and trading gap against distance
  gained nothing. The remaining joins mostly score 1.0 to 1.4 as whole groups, but are chained
  together from small parts.
