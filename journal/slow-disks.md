# Rounds with a slow disk

**Problem.** Every wave waited for every disk until the wave's timeout, which grows with measured wave
times. One slow or frozen disk turned 1 s rounds into 6 to 63 s, and its devices said `training`.

| Option (on paper) | Why not |
|---|---|
| End the collect wave at a quorum, as the propose wave does | Loses the updates of the deepest half of the tree in every round |
| A fixed limit on write time in each node | Right for neither 1 s nor 15-minute rounds, and a fleet of slow disks never has a quorum |
| Wait for a slow disk in one epoch of many, for the clusters that need it | Those epochs are as slow as before |

**Chosen.** The proposer sends a write timeout with each collect, and doubles it when an attempt
fails. A host checks it once for all of its devices, so no device needs a timer. After two slow
writes, waves do not even wait for the timeout.

`python benchmarks/runtime/slow_disk.py`, measured, one run on a busy machine, seconds per round:

| Disk | On the proposer's node: mean, longest | On node 0: mean, longest |
|---|---|---|
| Healthy | 1.01, 1.17 | |
| 0.1 s per write, under the timeout | 1.12, 1.32 | 1.01, 1.21 |
| 0.5 s per write | 0.97, 1.50 | 1.02, 1.18 |
| Frozen | 0.99, 1.19 | 1.00, 1.18 |
| Full | 0.97, 1.24 | 1.01, 1.19 |

**What it broke.** A slow device's commit now became durable only after the next epoch had replaced
the model in its cache, so it served nothing new (campaign seed 495). It now serves the model that was
written with the commit.

**A really full disk.** The injected fault fails both stores at once. On a full ext4 disk,
`state.sqlite` kept writing inside its existing write-ahead log, so posts got 503 for 22 s while the
devices said `training`. The status now covers both stores. The devices keep voting, since their votes
are durable. Nothing retries a refused post, so the node probes the store. The probe is larger than
the failed write, because a small one could fit in the log too.
