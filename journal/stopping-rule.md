# Finding the number of clusters

## Problem

The first design took a sweep cut when its conductance was under a threshold. In the prototype, the
bandwidth and threshold moved the answer between 3 and 15 clusters for 8 groups.

## Method

Defaults were tuned on the built-in scenarios and on seeds under 210 of
`experiments/random_fleets.py`, which draws kinds, variation, noise, weather, defects and history
length at random. Many of its fleets hold two nearly equal kinds, so no rule passes all of them.
Seeds from 1000 were evaluated once and prompted one change (see the small-sample margin below), so
the table uses fresh seeds from 2000.

## Rules and metrics

Measured with `python experiments/clustering_variants.py`: 150 fleets, 26 of them uniform. Each row
changes one thing.

| Variant | Passed | Mean ARI | Too many | Too few | Uniform right |
|---|---|---|---|---|---|
| Adopted: gap ratio and distance | 85 | 0.942 | 9 | 54 | 24 |
| Conductance under 0.03, local bandwidths | 42 | 0.534 | 0 | 108 | 26 |
| Under 0.1 | 52 | 0.709 | 1 | 97 | 26 |
| Under 0.2 | 53 | 0.774 | 9 | 85 | 23 |
| Under 0.3 | 41 | 0.719 | 72 | 39 | 15 |
| Gap ratio alone, no distance condition | 80 | 0.901 | 63 | 22 | 20 |
| No whitening: project on the line between means | 74 | 0.904 | 3 | 71 | 24 |
| Supernodes' spread left out of the covariance | 82 | 0.927 | 29 | 42 | 23 |
| No prior from near-neighbor variation | 85 | 0.939 | 19 | 46 | 23 |
| Gap ratio 1.8 | 86 | 0.938 | 23 | 46 | 22 |
| Gap ratio 2.5 | 79 | 0.926 | 4 | 67 | 25 |
| Ward's cost in the coarsening | 85 | 0.955 | 8 | 53 | 24 |
| Contraction to 32 supernodes | 84 | 0.951 | 10 | 54 | 24 |

Conductance depends on how many supernodes a group happens to get and on how elongated it is. The
gap ratio does not: every cut of a uniform continuum gives 1.73, whatever its length. So Fiedler
vectors propose the cuts and Cheeger bounds certify them, but the gap ratio decides. Its threshold
has a wide plateau. A purely scale-free rule is not enough, since weather zones are real valleys.

## Failures and wrong guesses

Measured on the tuning fleets.

- **Finer spreads.** A variance per coordinate instead of per block: 138 against 136 passes of 210,
  and 34 against 14 fleets with too many clusters, for twice the bytes. Dropped.
- **Joining in global order** instead of along the Fiedler recursion: 143 against 141 passes, but 10
  against 4 split uniform fleets, and up to 405 ms against 50 ms. Dropped.
- **A small-sample margin** on the gap ratio joined single devices of different groups early in the
  recursion. A doubled prior replaced it: mean ARI 0.960 to 0.964.
- **Early joins** still left a few devices in the wrong cluster in 6 of 164 scenario fleets. One
  reclassification under the pooled covariance left none.
- **Tempering Ward's cost** (size exponent 0.5) was expected to be essential for rare groups. It split
  4 uniform fleets against 8 in one tuning run, and gains nothing in the table above.
- **Contraction by matching** took 1.3 ms for two full summaries and 19 ms for identical signatures,
  where each pass merged one pair. Edges to larger supernodes in a single pass took 0.4 ms and lost 4
  passes. Halving passes take 0.6 to 1.0 ms and lose none.
- The epoch stores landmarks, not the whole coarse graph, which would exceed 7 kB (computed). A
  device can apply the rule but cannot recompute the cuts.

## Confirming cuts by forecast loss

Measured with `python experiments/cut_confirmation.py FLEET`, 600 devices: the reduction in held-out
error from two models instead of one.

| Fleet | Between true groups | Between halves of one group |
|---|---|---|
| `regional` | 0.5% to 14.2% | 0.0% to 0.4% |
| `dynamics` | 4.7% to 13.5% | 0.0% to 1.9% |
| `weekly` | -0.5% to 3.0% | 0.0% to 0.2% |

No threshold separates the columns: 1.9% would join a third of the `regional` pairs, and any
positive one joins half of the `weekly` pairs. The test would also add training waves to the
bootstrap. Rejected as a rule, but used to calibrate the next one.

## Real meters

Real meters have almost no valleys: the gap ratio gives one or two clusters. Their radius is about 2
or more, which is wider than the synthetic groups inspected, so a part wider than `MAX_RADIUS` is cut anyway.
Swiss households, same command, without the meters whose load grew over fivefold:

| `MAX_RADIUS` | Clusters | Cluster error | Served error |
|---|---|---|---|
| None | 2 | 0.677 | 0.604 |
| 1.8 | 5 | 0.643 | 0.597 |
| 1.6 (adopted) | 8 | 0.636 | 0.596 |
| 1.4 | 13 | 0.633 | 0.596 |
| 1.2 | 19 | 0.630 | 0.595 |

The tuning fleets lose no pass at 1.6, 1 at 1.4 and 7 at 1.2. On the campus buildings, clusters gain
1% over a single model (0.0590 against 0.0596), and nothing after the private correction.

## Stability

Hysteresis on the separation score kept the steady synthetic fleets at zero moves, but made real
meters worse: it preserved chance valleys around 3 to 6 devices. Measured with a daily refresh, over
21 and 91 days:

| Rule | Households moved per day | Buildings moved per day |
|---|---|---|
| Hysteresis on scores | 4.6% | 3.3% |
| Fragments of a continuum absorbed | 3.3% | 2.9% |
| A continuum keeps its previous boundaries | 2.1% | 0.26% |
| The same, with the final coarsening and prior | 0.27% | 0.27% |

The last two household figures differ by whether a repartition happened in those days (two against
none), so expect either. Both sets miss the 0.1% that steady fleets meet.

## The independent generator

Every run of `benchmarks/clustering/cluster_quality.py` on `benchmarks/clustering/independent_fleets.py` while the rule was
developed. Its source was not read, and no change was made in response.

| Run | State | Fleets | Result |
|---|---|---|---|
| 1 | First complete rule | 9 of 2,000 devices | 9 pass, all cluster counts exact, lowest ARI 0.996 |
| 2 | Final | 9 each of 200, 2,000 and 20,000 devices, seed 5 | 26 of 27. `metropolis` at 200 devices: 23 clusters for 24 groups, ARI 0.974 |
