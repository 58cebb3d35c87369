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

## Figures at commit 07684d0f

### Accuracy

Measured by coarsening up a breadth-first tree of the mesh. A run passes with an adjusted Rand index
(ARI) of at least 0.95, a recall of at least 0.9 for every group, and at most 1.5 times the true
cluster count. A uniform fleet must give one cluster.

| Fleets | Devices | Passed | Lowest ARI | Arguments of `benchmarks/clustering/cluster_quality.py` |
|---|---|---|---|---|
| 15 separable scenarios | 200 and 2,000 | 90 of 90 | 0.983 | `--devices 200 2000 --seeds 3 --first-seed 300` |
| `overlapping` | 200 and 2,000 | 0 of 6: finds the 2 families, not the 5 groups | 0.301 | The same |
| 6 scenarios | 20,000 | 6 of 6 | 1.000 | `--devices 20000 --first-seed 300 --scenarios many-groups skewed regional uniform nuisance weekly` |
| `regional`, `uniform` | 20 and 30 | 40 of 40 | 1.000 | `--devices 20 30 --seeds 10 --scenarios regional uniform` |
| Independent generator | 200 and 2,000 | 18 of 18 | 0.993 | The output of `benchmarks/clustering/independent_fleets.py --seed 5` |

Random fleets have strong variation within groups, sensor defects and 4 to 28 days of history. None
of these seeds but 1017 was used for tuning a value. They did select the rule for a first partition's valleys.

| Command in `benchmarks/` | Passed | Uniform fleets | Mean ARI |
|---|---|---|---|
| `cluster_nuisance.py` | 171 of 180 | 38 of 38 | 0.993 |
| `cluster_nuisance.py --first-seed 4000` | 165 of 181 | 51 of 53 | 0.979 |
| `cluster_ablation.py --only product`, where many fleets hold nearly equal groups | 101 of 150 | 23 of 25 | 0.955 |

Over 10 random trees and placements, the lowest pairwise ARI is 1.000 on all 19 scenarios at
2,000 devices (`python benchmarks/clustering/cluster_trees.py`). Through the simulated protocol it is 1.000 on the Swiss
households and the buildings (`python benchmarks/clustering/cluster_trees.py FLEET --simulate`).

In these fleets of 4 groups, a quarter of the devices changed kind 8 to 21 days ago, and a fifth has
2.5 to 8 days of readings (`python benchmarks/clustering/cluster_changes.py`):

| Groups | Passed | Clusters | Mean ARI | Lowest ARI |
|---|---|---|---|---|
| 4 of the 12 named kinds | 38 of 40 | 4 or 5 | 0.994 | 0.839 |
| `nuisance` | 38 of 40 | 4 | 0.996 | 0.956 |
| `dynamics` | 38 of 40 | 4 | 0.985 | 0.944 |
| `weekly`, which a device cannot tell apart before its first weekend | 10 of 40 | 3 to 5 | 0.869 | 0.554 |

Known limits:

- Close groups, or groups without a density valley between them, share a cluster.
- With under two weeks of history, strong and unrelated weather in different zones can split a group.
  So can a load that runs on random days.
- Noisy sensors that make up over 1% of a group can get a cluster of their own.
- A device that changed kind under a week ago is in its old cluster or a temporary one.
- A pilot with one kind of real meter usually gets two clusters.

On real meters (`python experiments/cut_confirmation.py FLEET`), with the models' own held-out error:

| Data | Clusters | Error | Without cuts of the continuum |
|---|---|---|---|
| 537 Swiss households (Weigert et al., 2020) | 7 | 0.638 | 0.671 |

Mixtures of those households and 129 campus buildings, in 60 draws each
(`python benchmarks/clustering/cluster_real_meters.py HOUSEHOLDS BUILDINGS`):

| Fleet | Clusters | Draws that separate the kinds |
|---|---|---|
| 1,179 series of 28 days | 7 | |
| A pilot with 5 to 15 devices of each of two kinds | 2 in 45 draws, 3 in 14, 4 in one | 59 |

### What each stage contributes

Measured with `python benchmarks/clustering/cluster_ablation.py`, on 150 random fleets of which many hold nearly
equal groups.

| Removed | Passed | Mean ARI | Fleets changed |
|---|---|---|---|
| Nothing | 101 | 0.955 | |
| Masking of sensor defects | 87 | 0.921 | 60 |
| The signature's random load head (identity instead) | 97 | 0.952 | 47 |
| Its window head, a spectral estimate without random weights | 65 | 0.906 | 80 |
| Its moment head | 97 | 0.951 | 44 |
| Shrinkage of weekly effects | 87 | 0.911 | 73 |
| Rare clusters | 97 | 0.954 | 26 |
| Fiedler vectors (the bounds then accept random cuts) | 33 | 0.468 | 98 |
| Cheeger's lower bound | 102 | 0.955 | 2 |
| Cheeger's upper bound | 102 | 0.955 | 7 |
| The separation test (bounds alone) | 41 | 0.741 | 106 |
| Its valley condition | 61 | 0.807 | 91 |
| Its base tolerance | 59 | 0.868 | 107 |
| Its weather tolerance, which uses the sketch | 93 | 0.927 | 68 |
| Its tolerance for faulty sensors | 104 | 0.952 | 27 |
| Its margin where both conditions barely hold | 102 | 0.953 | 33 |
| The covariance prior from near neighbors | 95 | 0.955 | 49 |
| The covariance prior on time shifts | 96 | 0.955 | 45 |
| The lower weight of weekly blocks in choosing neighbors | 98 | 0.952 | 33 |
| Reclassification of signatures and supernodes | 101 | 0.955 | 19 |

The bounds save tests and gain no accuracy: where one is conclusive, the test nearly always agrees.
The tolerance for faulty sensors and the margin prevent surplus clusters: 26 and 30 fleets have too
many without them, against 22.
