# Three of 25 random uniform fleets got two clusters (two still do)

**Found by** `benchmarks/clustering/cluster_ablation.py`. It has no script.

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

The first three merge true groups. The last changes a single fleet, so it would fit a constant to that seed.

## A test of the whole fleet

A uniform fleet tests hundreds of pairs, so the margin can be required of only its best boundary. That leaves close groups apart wherever the fleet
has any clear one. Measured on 290 uniform fleets and 455 others, from the generators of `cluster_ablation.py` and `cluster_nuisance.py`:

| Variant | Uniform fleets passed | Others passed |
|---|---|---|
| Unchanged | 269 | 335 |
| A weather tolerance that does not shrink with the history, with a gain of 0.5 | 269 | 331 |
| The best separation score must reach 1.2 | 278 | 335 |
| The same with 1.44 | 283 | 335 |
| The same with 1.73, which also fixes seed 3006 | 286 | 334 |
| Adopted: the best gap ratio must reach 1.2 times its threshold, unless a Cheeger bound made a cut final | 273 | 335 |

The rule on scores looked free, but those fleets rarely have just two kinds. Of 321 that do, it lost 1 at 1.2 and 4 at 1.44. At 1.2 it also
lost a nuisance fleet from seed 1000 on, and a group of 30 among 6,000. Merged kinds get a worse model, while a surplus cluster costs only traffic.
The adopted rule passes as many of these as before, and fixes seed 3026. Real meters were not measured again; the rule does not apply to a continuum.

The other two stay open. Nine true pairs of kinds score between 1.1 and 1.6, below seed 3006, and seed 3060 is as wide as real meters.

## A wider weather tolerance for the first boundary

Requiring one pair to stay distinct at three times the weather tolerance fixed seed 3006 and 3 of 6 other split
fleets, and merged none of 110 fleets of two kinds. On 900 new draws of 24 to 200 devices, it fixed 11 uniform fleets and merged 11 of two
kinds. Merging is the worse error, so it was not adopted. A cloudier zone and a kind with less solar power differ in the same coordinates.

**Test.** `test_a_random_uniform_fleet_gets_one_cluster` in `tests/clustering/test_uniform_fleets.py` is an expected failure for those two.
