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

## Figures at commit 07684d0f

The proposer sets a write timeout for each epoch: a twelfth of the round interval or of a recent
epoch's duration, and at least 0.15 s. It is 5 s for a new fleet's first 3 epochs. No wave waits for
a disk that fails or exceeds the timeout. A write that is merely slower than a
wave's timeout is awaited only in an epoch that has lacked a quorum without it.
If the quorum needs slower disks, each failed attempt doubles
the timeout, up to 30 s. If a cluster's majority needs them, the timeout rises to what they report, within the
same limit. That slows the rounds of all clusters.

The devices on such a disk report `paused` with the cause, and their forecasts are stale; slowness is
reported after 2 s. A cluster with half of its members on full or frozen disks pauses too. A proposer whose
disk is bad for 2 epochs hands its role to another machine. The node probes such a disk after 2 s without a write, so
the pause ends without a round. If the fleet lacks a quorum, the recovery also ends the root's backoff.

If only the writes of readings fail, the devices report the same, but still vote and train on the
readings they have. The node tries a write every 2 s, so this clears without another post.

With one slow, frozen or full disk among 6 local nodes and 600 devices, rounds of 1 s took at most
1.12 s on average, and the longest 1.50 s (measured on a busy machine, 15 rounds per fault;
`python benchmarks/runtime/slow_disk.py`).
