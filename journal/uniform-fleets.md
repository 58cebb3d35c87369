# Three of 25 random uniform fleets get two clusters (open)

**Found by** `benchmarks/cluster_ablation.py`. It has no script.

| Seed | Clusters | Cause |
|---|---|---|
| 3006 | 183 and 17 | One of 12 weather zones differs, with a separation score of 1.59 |
| 3026 | 1,956 and 44 | A chance valley in the tail, with a score of 1.02 |
| 3060 | 102 and 98 | A radius of 1.63, which makes the fleet a continuum |

No attempt removes all three (measured on the benchmark's 150 fleets):

| Variant | Passed | Too few clusters | Uniform, of 25 |
|---|---|---|---|
| Unchanged | 100 | 29 | 22 |
| A separation needs a score of 1.05 | 98 | 34 | 23 |
| The same with 1.2 | 91 | 52 | 23 |
| Four times the weather tolerance | 66 | 79 | 24 |
| A continuum needs a radius of 1.7 | 101 | 29 | 23 |

The first three merge true groups. The last changes a single fleet, so it would fit a constant to that seed. A surplus cluster costs
traffic and breaks no rule on versions, so nothing was changed.

**Test.** `test_a_random_uniform_fleet_gets_one_cluster` in `tests/clustering/test_uniform_fleets.py` is an expected failure.
