# One shared tree or a tree per cluster

This entry compares static models. [Trees per cluster](cluster-trees.md) has the later comparison in the
real protocol.

**Problem.** A cluster's members are scattered, so non-members relay its sums and models. On one
tree, the same relays carry every cluster.

`python experiments/shared_tree.py` sends one round's sums up (1,360 bytes each) and its models down
(745 bytes). All figures are simulated on static trees with the wisun-150 radio model: 8 clusters, one
seed, no churn, computation, gossip or consensus. The load limit uses the constants of the product's
child shedding, but picks parents centrally. Cluster trees share one load counter per relay.

| 400,000 devices, `regional` | Mean bytes | Busiest | Ratio | Sums | Models |
|---|---|---|---|---|---|
| Shared tree, no load limit | 3,618 | 69,285 | 19.2 | 39.0 s | 41.5 s |
| Shared tree | 4,374 | 34,270 | 7.8 | 44.5 s | 33.4 s |
| Tree per cluster, roots at the mesh center | 3,820 | 20,565 | 5.4 | 40.5 s | 36.8 s |
| Tree per cluster, roots at the cluster centroids | 3,727 | 16,225 | 4.4 | 48.1 s | 40.2 s |

| `--devices 100000 --scenario bridges` | Mean bytes | Busiest | Ratio | Sums | Models |
|---|---|---|---|---|---|
| Shared tree, no load limit | 3,657 | 42,921 | 11.7 | 28.2 s | 28.7 s |
| Shared tree | 4,420 | 42,105 | 9.5 | 35.2 s | 26.0 s |
| Tree per cluster, roots at the mesh center | 3,883 | 24,033 | 6.2 | 31.7 s | 28.0 s |
| Tree per cluster, roots at the cluster centroids | 3,823 | 24,033 | 6.3 | 40.8 s | 32.9 s |

The second table has later message sizes, 1,404 and 753 bytes. Ratios are lower in the product, where
gossip and records add about 2.5 kB to the mean.

- Cluster trees lower the busiest device's bytes by 40 to 53% and the mean by 12 to 15%.
- They are no faster, because [pipelining](pipelined-waves.md) already overlaps the clusters on a
  shared path. Roots at the centroids are 13 to 20% slower.
- The load limit halves the busiest device's bytes on an open mesh, for 21% more on the mean. On
  `bridges` it gains nothing: a bridge has 4 links per town, so its children have few other parents.

**Decision: one shared tree with a load limit.** This trades bytes for less protocol. Consensus needs
a tree over all voters anyway, and sums travel in its collect wave. Cluster trees would add 1.8 parents
per device to repair, an election per cluster, and a hand-over from each root to the proposer, none of
which the tables charge. The cost is that the [busiest device](busiest-device.md) stays above 5 times
the mean, and that its bytes grow linearly with the cluster count.

## Merging at each hop

`python benchmarks/radio/bridge_load.py`: 20,000 devices in 4 towns with 6 bridge devices, wisun-150,
simulated. The simple design forwards each update unmerged on a static tree, and starts a round every
900 s. The product runs its whole protocol under churn.

| Design | Mean bytes | Busiest over mean | Bridges over mean | Rounds 1 to 3 | Longest radio queue |
|---|---|---|---|---|---|
| Unmerged | 61,939 | 215 | 50 to 64; two at 0.5 and 2.6 | 2,158, 2,878, 2,952 s to collect | 759 s |
| meshfl | 8,120 | 4.8 | 3.5 to 4.1 | 72, 69, 70 s to serve | 1.2 s |

The product's figure averages rounds 1 to 3, whose mean is above that of a steady round. At 400,000
devices, unmerged bridges send up to 307 times the mean, which is at least 4,134 s of airtime per round
(computed, `python experiments/unmerged_forwarding.py`).
