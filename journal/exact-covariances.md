# Exact covariances, and bounds that settle cuts

## Problem

85 of 150 random fleets and 163 of 181 nuisance fleets passed, against aims of 125 and 176 of 180.
The Cheeger bounds changed no assignment. The last analysis blamed the signature.

All figures are measured. The tuning set has 300 random fleets (seeds under 300), 60 uniform ones
(300 to 359), 286 nuisance fleets (under 380) and 90 runs of the built-in scenarios.

| Failure on the tuning set | Random | Nuisance |
|---|---|---|
| A group of at most 15 joined to another | 48 | 3 |
| A larger group joined | 34 | 13 |
| A join and a split | 28 | 7 |
| A split | 7 | 1 |
| Stray devices | 3 | 1 |

Most joined pairs have a gap ratio of 3.5 to 10 under their true covariances, so the signature does
separate them. The rule saw only 71 supernodes without the directions of their spread, and joined
small parts within one side of a cut, before their true neighbors were available.

With true labels on the vertices, Euclidean assignment passes 238 random fleets at 71 vertices and
258 at 142. Whitening the metric gives 259 or 260, so the partition format did not change.

## Designs

| On the tuning set | Random, of 300 | Nuisance, of 286 | Uniform, of 60 |
|---|---|---|---|
| Before: supernode spreads, joins along the Fiedler recursion | 180 | 261 | 58 |
| Exact covariances, joins along the recursion (before tuning) | 186 | 259 | 55 |
| Exact covariances, least separated neighbors first, about 90 values fitted by gradient descent | 215 | 274 | 57 |
| The same, refitted to a signature with linear weekend shrinkage | 217 | 273 | 57 |
| The same, refitted with a lower spectral floor too | 222 | 270 | 55 |
| Adopted: the third design with 13 values, between the Cheeger bounds | 207 | 266 | 56 |

The fitted prototypes are not kept: they exceed the limit of 36 tuned values, group only the whole
summary, and were not checked on new seeds. Neither signature gains enough to justify a migration.

On new seeds, with the adopted values (`python experiments/grouping_variants.py`):

| Design | Random, of 150 | Mean ARI | Uniform, of 25 |
|---|---|---|---|
| Before | 85 | 0.935 | |
| Adopted | 100 | 0.949 | 22 |
| Linear weekend shrinkage | 95 | 0.952 | 23 |
| Lower spectral floor | 102 | 0.953 | 22 |
| Joins along the recursion | 87 | 0.938 | 23 |

Nuisance fleets: 171 of 180 from seed 1000 (release 0.1.0: 167), and 164 of 181 from seed 4000
(release 0.1.0: 166). Both aims are missed. In the remaining failures, a weekend effect is within the
noise of one or two weekends, or a small group differs in its dynamics just as noisy sensors do.

The gain has two costs. Of all uniform tuning fleets 11 are split, against 5 before, mostly into a small
cluster of noisy sensors. The root needs 106 to 140 ms for `regional`, against 61 to 74 ms, and 103 to
170 ms for `many-groups`, against 96 to 111 ms (20,000 devices, three alternating runs, busy machine).
[Another entry](clustering-robustness.md#what-each-stage-contributes) lists what each part gains by itself.

## Cheeger bounds

A conclusive bound is now final, and the separation test runs only between the bounds. Removing the
lower bound changes 2 of 150 fleets and removing the upper bound 7; either gains one pass. Thresholds
of 0.2 and 0.45 instead of 0.3 and 0.3 lost 26 random and 26 nuisance fleets.

## Failures and wrong guesses

- The fit drove the weight of a covariance pooled over the fleet to nearly 0. Groups vary in their own
  directions, above all along a time shift, which the prior derives from each part's daily profile.
- Sensor noise can only add white power, so a spectral deficit should mark a true group. The fit
  discarded both features that expressed this.
- A second Fiedler cut of each finished group changed 2 of 646 fleets and no pass. Deleted.
- The weather tolerance inside the graph's kernel lost 18 random and 23 nuisance fleets.
- Contracting a continuum's landmarks again moved them across the previous boundaries, and up to 1.6%
  of the real meters moved per day. Its vertices are now its landmarks.
- Joining all pairs within a factor of 1.2 of the best score in one pass took the mean time from 170
  to 101 ms and lost 1 pass of 736. A factor of 2 lost 11.

## Similarity weights

They were only displayed. A member now draws its gossip peer in proportion to them. The effect on
forecast error was not measured; only models with local steps exchange estimates.
