# Baseline

The baseline is commit `838f9b3`, the first that ran the main job end to end on real nodes.
`time-to-model.md` compares later code with it.

Figures at that commit (measured, one run each, 32 cores at a load average of 35 to 40):

| Check | Result |
|---|---|
| `make demo` on 8 cores | 42 s; 8 clusters, ARI 1.000; P1 to P4 hold over 154 saved versions |
| `meshfl up`, 10,000 devices, 8 nodes, 10 rounds | ARI 1.000; bootstrap 2.2 s; round 10 saved in all clusters at 15.4 s; each cluster's error 0.66 to 0.98 of the global model's |
| Swiss households | Served error 0.741, persistence 0.977 |
| `benchmarks/time_to_model.py --devices 10000 --nodes 8` | 4.77 s; 694 µs of CPU per device-round; 7.9 kB per device-round, busiest 6.2 times that |

## The starting design: adopted and changed

Adopted: the sans-IO device with two drivers; vector RND signatures; coarsening up the tree; one log
for membership and all versions; every device votes, with vote sets; the two-case quorum rule; boot
nonces; store, then commit; the version floor; gossip closed by an exact sum; a private correction; one
blob per group commit.

| Changed | To | Entry |
|---|---|---|
| A tree and an aggregator per cluster | One tree, whose root also finishes each cluster's sum | `shared-tree.md` |
| Candidates spread to all members before the epoch | A sampled trial wave; models follow the proposal | `validation.md` |
| Exchange over elected bridge edges | Blends built at the root, where all sums meet, and judged in the trial | `validation.md` |
| Trickle beacons, hashed election priorities | Beacons only on a change or to an unknown neighbor; provisioned ranks | `spanning-tree.md` |
| Receipts echoed by parents only | Also around a dead relay | `restart-rules.md` |
| Consecutive epoch numbers | A random gap after a blackout | `restart-rules.md` |
| A conductance threshold decides each cut | A separation test decides, and the Cheeger bounds certify | the clustering entries |
