# Groups that do not depend on the tree

## Problem

The root saw only supernodes, whose shape depends on the order of merges. Over 10 trees the pairwise
ARI on the Swiss households averaged 0.41 (lowest 0.31), and on the buildings 0.94. All figures are
measured, on a busy machine.

## Options

Bytes on the survey's critical path, computed on breadth-first trees, for a central and a corner root:

| Design | 400,000 devices | `bridges`, 20,000 | Verdict |
|---|---|---|---|
| Supernodes | 758 and 1,522 kB | 264 and 502 kB | Depends on the tree |
| Only a hashed sample of 2,048 | 634 and 3,066 kB | 844 and 5,175 kB | Too slow behind a bridge |
| Only a sample of 1,024 | 355 and 1,576 kB | 430 and 2,596 kB | A 0.5% group has 5 members in it |

Refining landmarks in later waves was not built: on a continuum it converges to a local optimum that
depends on the start, and it adds a repartition. Adopted: a sample of 512 beside the supernodes, with
long summaries transposed and deflated to about 0.6 of their size. Pairwise ARI is 1.000 on both sets.

| `regional`, central and corner root | Before | After |
|---|---|---|
| Critical path, 250 devices | 5.2 and 10.2 kB | 3.6 and 8.4 kB |
| 2,000 devices | 32 and 77 kB | 36 and 89 kB |
| 100,000 devices | 351 and 701 kB | 253 and 645 kB |
| Mean summary, 100,000 devices | 592 and 626 B | 430 and 463 B |
| Largest summary | 4.5 kB | 6.9 and 11.6 kB |
| Merging, per device | 20 µs | 38 µs; 60 µs with a 512-byte deflate window |
| Partition, with condensed landmarks | 2.9 kB | 1.2 kB |

Behind a bridge, most of the sample crosses every hop, so the survey is slower there than before.

## Accuracy: a miss

`exact-covariances.md` refutes this section's conclusion that the signature is the limit.

The aims were 125 of 150 random fleets and 176 of 180 nuisance fleets. On new seeds the result is 85
(before: 84) and 163 of 181 (before: 166). On the tuning seeds:

| Design | Random, of 210 | Nuisance, of 228 |
|---|---|---|
| Release 0.1.0 | 126 | 207 |
| The same rule on an exact Ward clustering to 60 or 150 supernodes | 131, 129 | 206, 208 |
| Whitened agglomeration of 1,024 exact signatures, 20 thresholds fitted | 127 | 207 |
| The same, stopped by the true labels | 136 | 212 |
| Spectral cuts, best of about 50 settings for the random fleets | 142 | 203 |
| Adopted, before a last margin for small parts | 129 | 209 |
| Nearest true group mean (uses labels) | 171 | 220 |
| Linear discriminant (uses labels) | 195 | 227 |

So the coarsening is not the limit, and the first aim exceeds what the true means achieve in this
metric. A better signature is the next thing to try. `experiments/whitened_agglomeration.py` is a
reduced form of the second design: stopped by the labels, it passes 96 of the 150 new fleets.
Looser tolerances pass more random fleets (95 without the defect tolerance) but split more true
groups, uniform fleets among them.

## Fewer parameters

Four arrays by block became scalars. Removed, with the change in passes by itself (random, nuisance):
the tempered Ward cost (+5, -3), a prior per supernode (+3, +1), the minimum weather weight (+1, +1),
and shrinkage between supernodes (+1, -1). Lloyd steps at the root gained nothing. The margin for
small parts was removed (+2, +3) and restored: without it, copies of one unusual sensor formed clusters.
The window head's orthogonal weights cancel, and were deleted without changing a signature.

## Cheeger bounds

A lower threshold of 0.25 lost 11 and 7 passes; 0.4 loses none. An upper threshold of 0.3 cut a long,
thin group, whose eigenvalue is small too. A cut made final by the upper bound alone split weather
zones, so the bound replaces only the valley test. At safe thresholds the bounds change no assignment.

## Stability on real meters

| Change, cumulative | Households moved per day | Buildings |
|---|---|---|
| The sample | 0.08% and 0.85% | 0.42% and 0.68% |
| Landmarks stay until half are outliers; move ratio 4 | 0.04% and 0.84% | 0.11% and 0.09% |
| Move ratio 5; sweeps that respect the minimum side, which give more clusters | 7.8% and 3.7% | 0.07% and 0.06% |
| The root contracts only within previous clusters | 1.7% and 0.05% | The same |
| No new valley in a cluster of under 64 | 0.04% and 0.05% | The same |

One of four further seeds then moved 0.81%: a shrunken cluster seemed rare and was replaced. The whole
summary of a continuum is now grouped without the previous boundaries. That let a chance valley move
1.34% on another seed, so a continuum of which over half is sampled now takes no rare clusters.
