# IFCA, DFCA and unclustered gossip learning

**Problem.** Is a signature bootstrap better than letting devices choose a model by its loss?

`python experiments/training_variants.py FLEET --model M` runs each algorithm for 8 rounds on the
product's kernels, on `meshfl generate FLEET --devices 1000 --seed 7`. IFCA and DFCA are told that
there are 8 groups, and start from models of 8 random devices, without restarts. DFCA sends its
model to 4 neighbors, which average it pairwise with their copy. Error and ARI are measured, one seed.
Bytes and radio time are computed for models and updates only. Each cell is linear / mlp.

| Algorithm | Error | With the correction | ARI | kB per device-round | Round, s |
|---|---|---|---|---|---|
| Signatures and exact sum | 0.0778 / 0.0778 | 0.0775 / 0.0775 | 1.00 | 2.0 / 2.6 | 2.4 / 2.7 |
| IFCA over the tree | 0.0784 / 0.0788 | 0.0778 / 0.0781 | 0.43 / 0.36 | 7.1 / 15.0 | 5.1 / 9.3 |
| DFCA | 0.0784 / 0.0788 | 0.0781 / 0.0782 | 0.37 / 0.24 | 2.9 / 7.1 | 0.4 / 0.6 |
| Unclustered gossip learning, 4 steps | 0.0823 / 0.0816 | 0.0787 / 0.0783 | 0 | 2.9 / 7.1 | 0.8 / 1.3 |

**Decision.** Signatures stay. Choosing by loss forecasts within about 1% of them, but does not
recover the groups, needs their number, and makes every device score every model in every round.
IFCA also sends all models to everyone. DFCA has the shortest round, and ends with 1,000 different
models under 8 names. The private correction hides most of the 5% that unclustered gossip loses.
