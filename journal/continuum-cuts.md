# How many clusters a continuum gets

## Problem

One minimum, 16 sampled devices per side, was wrong at both ends. 1,179 series of households and
buildings got 11 to 20 clusters. Pilots with 5 to 15 of each kind got one cluster in 35 of 60 draws.
All figures are measured with `benchmarks/clustering/cluster_real_meters.py` or its functions.

The guess was that the pilots' kinds have no valley between them. They usually do: it was found, and
then erased, because every group under 16 devices joined the largest.

## The limit

Cuts now proceed in the order of the parts' sums of squares, up to a count. Served error on held-out
readings after 3 rounds, one run each:

| Limit | 1,179 mixed series | 537 households |
|---|---|---|
| 1 | 0.2682 | 0.6000 |
| 4 | 0.2655 | 0.5947 |
| 7 (adopted) | 0.2641 | 0.5931 |
| None: 16 and 12 clusters | 0.2625 | 0.5923 |

Every cluster's model crosses the mesh in every round, so the last 0.1 to 0.6% do not pay. A minimum of
a tenth of the fleet per side was not built: it permits 10 clusters, and no small distinct one.

## Small and distant sides

A fragment joins its nearest group instead of the largest, unless their means are far apart. Tuning
seeds; the middle columns count the pilots of 60 that separate their kinds.

| Distance | Households, buildings | Households, solar homes | Households, sums of 16 | One kind stays one cluster, of 40 | Clusters of 1,179 series from 5 sources |
|---|---|---|---|---|---|
| Before | 28 | 32 | 14 | 39 | 15 to 18 |
| 1.8 | 58 | 49 | 18 | 31 | 7 to 10 |
| 2.2 | 58 | 40 | 18 | 38 | 7 to 9 |
| 2.5 | 57 | 33 | 18 | 39 | 7 or 8 |
| 2.6, and none for the first boundary (adopted) | 60 | 56 | 43 | 5 | 7 or 8 |

No distance separates near kinds and keeps one kind whole. A second cluster in a pilot costs little,
so the first boundary is free. The last row also measures the radius of the whole fleet where only one
group is viable: a kind of 5 devices often consisted of fragments of 2 and 3.

## Failures

- Requiring 3% of the fleet of every distant group lost a rare cluster of 24 among 8,000 devices.
- Requiring only 16 devices kept chance valleys in the tails: 9 clusters in 5 of 16 mixtures. Such a
  group must now lie beyond twice its neighbor's radius: 7 clusters in 15, and 8 in one.

Generated fleets pass as often as before: 90 of 96 scenarios, and 171 of 180 and 164 of 181 random fleets.
