# Time to model at 400,000 devices

Measured with `benchmarks/time_to_model.py --devices 400000 --nodes 32`. Runs on the shared host vary by
20% and more, so only changes beyond that count. `docs/reference/benchmarks.md` has the current figures.

A profile of one node with 12,500 devices, over a bootstrap and two rounds (33 s), gave: updates 13.3 s,
protocol 6.7 s, idle 5.1 s, signatures with data generation 4.3 s, garbage collection 1.1 s.

| Change | Gain by itself |
|---|---|
| Certifying a version right after its commit (`validation.md`; part of 838f9b3) | One training phase: 20.8 s to 16.1 s at 40,000 devices |
| Minibatches in large clusters (`training-kernel.md`) | Kernel time -54%. The collect wave went from about 12 s to 7 s, between commits that also hold the next two rows |
| Trial routes from live statistics (`validation.md`) | Removes a fallback of 1 to 10 s from 1 trial in 6 |
| Persisting only own and witnessed models | Not timed alone. Group commits were 1.5% of the profile |
| Priority for trunk messages (`spanning-tree.md`) | None; removed |

The protocol's own profile is flat: the largest function has under 8%. The propose wave is now 2.0 to
2.3 s against 1.5 to 2.1 s at 838f9b3; compressing and batching votes is the likely cause, and was
not isolated.

## Radio rounds (simulated, wisun-150, 400,000 devices)

| After | Rounds 1, 2, 3 | Propose wave | Busiest device |
|---|---|---|---|
| Deflated vote sets, live trial routes | 232, 194, 204 s | 59 to 68 s | 57 kB |
| Votes forwarded in 6 batches; no second push of trial models | 216, 174, 180 s | 45 to 48 s | 77 kB |
| The root waits for children that it has shed; 12 validators in large clusters | 184, 172, 168 s | 46 to 51 s | 75 kB |

Batching votes is a real trade-off. The root has a majority before the corners answer, which saves 18 s,
but the batches compress worse than their union. The busiest device missed its target of 5 times the mean
either way (7.0 without batches), and the round meets its own only with them, so they stay.

Round 1 had a fleet-wide trial of 47 to 49 s in both earlier runs. Wrong guess: churn. Cluster masks first
become known in that round, the root shed large children, and the trial was routed to them as they moved.

## The peer workload

meshfl reaches 1.6 times pfl, and 1.8 without gossip, against a target of 2. A node is in its event loop
for 37% of a 0.6 s round, so scheduling was the first suspect. With four runs sharing the machine, in
device-rounds per second:

| Events per slice | Devices per batch | Order | Nodes | Result |
|---|---|---|---|---|
| 1,000 | 128 | Oldest first | 8 | 11,336 and 13,172 |
| 1,000 | 32 | Oldest first | 8 | 13,092 and 12,700 |
| 150 | 32 | Oldest first | 8 | 12,575 |
| 150 | 32 | Newest first | 8 | 12,248 and 12,642 |
| 1,000 | 128 | Oldest first | 16 | 13,144 |

None is a gain. Not tried: a compiled kernel (33% of the time), and training during the propose wave,
which P3 forbids.

With the flat protocol path, a traced round on 4 nodes kept them about 90% busy. The training kernel had 60% of the
event loop's samples, and the protocol a flat 33%. Two matrix products make up over half of the kernel. On AVX2, each takes
1.7 to 2.9 µs, against about 1.2 µs at 32 operations per cycle (computed). None of these variants was kept:

| Variant, 100 to 150 interleaved batches | Kernel time |
|---|---|
| Column-major hidden weights, so that 32 units and not 33 inputs fill the registers | -1% |
| Reused buffers aligned to 64 bytes | Unchanged |
| The ReLU mask converted to float32 first | Unchanged |
| The mask from `np.sign` | +11% |
| 32 or 128 devices per call, instead of 64 | +3% and +1% |

Wrong guess: timed alone, the transposed product seemed 30% faster, but that was noise from other processes. With 3,750
devices on 3 nodes at a load of 18 to 40, the ratios to pfl were 2.0, 2.0, 1.1 and 1.4. Reaching 2.5 probably needs a fused,
compiled kernel, and so binary wheels.

## After the rewrite of the protocol

The pure consensus core, the flat epoch path and the sparse tree, together, against d512fb0 on a quiet
machine, three alternating runs each:

| Figure | d512fb0 | After | Commit |
|---|---|---|---|
| Time to model, 400,000 devices | 29.4 s (26.3 to 39.7) | 26.6 s (24.3 to 28.1) | 91634fb |
| The same, contended host | 38.9 s (28.2 to 49.1) | 31.3 s (28.3 to 42.8) | 505cebc |
| The same | 26.3 s (26.1 to 37.5) | 24.8 s (24.6 to 25.5) | 177639e |
| Peer workload, device-rounds per second | 11,408 (11,013 to 12,704) | 16,036 (15,722 to 18,831) | 9498723 |

Only the last row is a gain beyond the spread. Cutting the Python calls per device-epoch from 237 to 100 was
expected to show in time to model, and hardly did: a collect wave still takes 6.7 s, and startup grew by
0.6 s. The 42.8 s run had an additional collect wave, which is not diagnosed.

On radio, 400,000 devices take 530 s at 76dd74f, where the lossless simulator of d512fb0 reported 406 s.
The busiest device sends 55 times the mean, against 17 at 20,000 devices. Its messages have not been
broken down at that size, which is the next step.

## Idle time, startup and the protocol's CPU time

`transit-priority.md` and `protocol-calls.md` have each change by itself. A node also decoded its specs four
times at its start (60 ms each), and `init` decoded and encoded them again (3 s of 12 on a busy machine).
Together with the faster kernels, on a quiet machine with compiled bytecode, three alternating runs each:

| Figure, 400,000 devices | Before | After | Commits |
|---|---|---|---|
| Time to model | 23.1 s (22.0 to 24.5) | 18.7 s (17.2 to 18.7) | 6dffb00, 1c94d24 |
| Round 1 | 12.1 s (11.7 to 12.7) | 9.0 s (8.4 to 9.2) | The same |
| Propose wave | 1.6 s (1.6 to 1.8) | 1.2 s (1.1 to 1.2) | The same |
| From saved to served | 2.2 s (2.2 to 2.5) | 1.1 s (1.0 to 1.2) | The same |
| Forecast request, p99 | 46 ms (45 to 50) | 55 ms (47 to 62) | The same |
| `meshfl up --nodes 32 --rounds 1 --churn 0.05` | 34.4 s (34.4 to 47.9) | 25.0 s (24.2 to 31.7) | d512fb0, 52559fc |

The rest is mostly CPU time. On a busy machine, a device's update takes 290 µs, its signature 170, its generated
readings 115 and the protocol about 450. Kernels and startup alone thus take 9 s of the target's 12. While
forecasts are requested, batches shrink to 8 ms, and an update costs 296 µs in a batch of 30 against 262 in one of 80.

3,000,000 devices took 167 s and 25.7 kB each, 77 GB in all (one run at 52559fc).

Not built: a fork server, which would share only the imports. `cold-start.md` has the later work on the start.

## A node fails during a round

`time_to_model.py --devices 400000 --nodes 32 --seed 59 --fault ...` at 52559fc, one run each. Undisturbed rounds
took 8.3 to 10.6 s in these runs.

| Fault | Round | Where the time went |
|---|---|---|
| `freeze` | 9.0 s | The collect wave was no longer than usual |
| `kill` | 22.2 s; 36.6 s from its first collect wave | The epoch was decided on time, but not every cluster got a version. Then a census of 7 s, and a collect wave that lasted until its timeout of 19.5 s |
| `kill --fault-target proposer` | 19.7 s | A new proposer decided an epoch 6.7 s after the kill. Reaching 99% of the devices took a further epoch |

The observer dates a round from the epoch in which its last cluster trained, which gives the 22.2 s.
Sums that had reached the dead node are lost, and may have cost a cluster its
majority. The 7 s census, which also followed the freeze, is probably the flood that rebuilds a deepened tree:
20 messages per device, although height matters little inside a node. Skipping it on large nodes was not tried.

A forced flood under churn left a wave waiting until its timeout in 4 of 4 simulated runs. A device that restarted
during the flood waited for beacons which its neighbors had sent before its links came up. Neighbors now answer
it, and none of 3 runs waits. The full-size runs were not repeated.

## Ratios at c94c5a5

Time to model is 16.6 s (16.3 to 18.5) against 24.8 s (23.7 to 30.3) for d512fb0, on a new seed: 0.67. The earlier
ratio of 0.75 to 838f9b3, measured at 1727d59 shortly before d512fb0, makes that about 0.50 of 838f9b3 (computed).

## With training samples

All runs have 400,000 devices on 32 nodes and 32 vCPUs.

| Commit, seed | Time to model | 3afdbbf, alternating |
|---|---|---|
| 87cc102, 91: sampling alone | 16.4, 14.6 and 12.7 s | 20.2, 18.5 and 19.0 s |
| 5433b54, 91 | 12.0, 11.7 and 12.7 s | |
| 85a493a, 137 | 11.4, 10.6 and 10.8 s | 20.7, 27.5 and 18.4 s |
| The same, every device training | 15.6, 15.7 and 15.4 s | The same runs |
| 85a493a, 139: the whole `meshfl up` | 17.5, 17.8 and 16.7 s | 26.0, 24.8 and 23.1 s |

Sampling alone cut the CPU time per device-round from 436 to 461 µs to 255 to 301 µs. Over 30 rounds, 5433b54 had a
p50 of 5.3 to 5.9 s and a p99 of 8.2 to 10.2 s. Its slowest rounds had a census of 5 to 6 s, or up to 26 failed
validation samples before a wide one, so samples now grow fourfold.

Two runs of 100 rounds with seed 149 reached their timeouts, which had assumed 6 s a round:

- At 9d78f8b, the vCPUs waited 5,372 s for their host and ran for 12,494 s. In 95 rounds, the gap between a cluster's
  versions had a p50 of 6.2 s and a maximum of 19.7 s. 17 devices violated P4.
- At cf198a8, they waited only 22 s. The first seven of 93 rounds had a median of 5.3 s, and all of them 7.3 s. The
  proposer changed twice near round 12 without a node fault, and that round took 17.0 s. Neither is diagnosed.

## The peer workload with a compiled kernel

In a profile of 4 nodes, the NumPy kernel still had 60% of the CPU time. `experiments/compiled_perceptron.py` replaces it with
a fused C kernel, limited to AVX2 like OpenBLAS here. Device-rounds per second for 5,000 devices on 4 cores, at a load of 35:

| Run | pfl | NumPy kernel (kept) | C kernel |
|---|---|---|---|
| 1 | 5,909 | 9,803: 1.66 times pfl | 13,108: 2.22 |
| 2 | 6,065 | 9,505: 1.57 | 11,848: 1.95 |
| 3 | 6,123 | 9,779: 1.60 | 13,340: 2.18 |

**Wrong guess: that a compiled kernel would reach 2.5.** It takes 83 µs on cached samples and about 130 µs on a node's own, against
145 to 270. Consensus, fsync and waiting for the slowest node take the other 180 µs. It would also need binary wheels, and pfl could use it too.

## Why round 1 has more bytes and slower forecasts than in 0.2.0

**Bytes.** Counted by message type, round 1 itself sends less: 4.4 kB per device, and 112 kB from the busiest, with 400,000 devices on
4 nodes. The report also counts what is sent until the nodes stop. From round 2 on, a roll call fills the
[member table](member-counts.md), which added 8.3 and 5.9 kB per device to the two proposals that 50,000 devices need, and 59 kB for one relay.
The three runs at 85a493a had 4.5, 11.0 and 15.6 kB, which fits none, half and all of such a proposal before the stop (inferred).
That is the table's price, and it was left.

**Forecasts.** A node shortens its slices only after its first forecast. That request waits for up to two slices of 1,000 events,
which take 34 to 39 ms each in the wave that assigns the clusters, and then for a fit. The probe sends 40 requests a second. In a round of 3.1 s, a quarter
of them are the first on their node, against 8% in the 9.8 s of 0.2.0, whose slices were mostly training batches. Shorter slices for
everyone would lengthen the time to model, so this stays for a node's very first request. [Later rounds](live-cycle.md#single-forecasts) now start with short slices.

## The survey's slowest node

**Problem.** On a quiet machine, the survey took 5.7 s of 10.8, although readings, signatures and one wave add up to 3.3 s.
One profiled run of 32 nodes, at top priority on a busy machine, gave these means up to the first model:

| Per node | Imports | Construction | Readings | Signatures | Protocol, host and other | Total |
|---|---|---|---|---|---|---|
| CPU time | 0.81 s | 1.11 s | 0.87 s | 2.32 s | 5.6 s | 10.7 s |
| System time in it | 0.26 s | 0.65 s | 0.08 s | 0.73 s | 0.5 s | 2.2 s |
| Page faults | 11,000 | 28,000 | 2,000 | 32,000 | 8,000 | 81,000 |

The faults are first touches of memory that stays in use, mostly readings and devices, so reused buffers cannot remove them. They cost
0.4 to 0.6 s if the virtual machine has kept its memory. Transport took 0.08 s, summary merges 0.17 s and markers about 0.2 s.

**The nodes do equal work at unequal speeds.** Generating the same number of readings took 0.64 to 1.15 s of CPU time. A fixed loop
pinned to each of four virtual CPUs took 340 to 700 µs, and kept either speed for seconds, probably with the load of the
core's other hardware thread. Linux never moves a process that has a core to itself, so the survey ran at the slowest core's speed.

In `experiments/core_exchange.patch`, the launcher exchanges the cores of random pairs of running nodes every 0.1 s. With the profiler on, on a busy machine:

| Run | CPU time of the nodes at their last signature | Survey ends | Time to model |
|---|---|---|---|
| 32 nodes | 5.0 to 8.2 s, median 6.6 | 9.9 s | 17.0 s |
| 32 nodes, exchanging | 6.0 to 7.3 s, median 6.7 | 8.9 s | 14.6 s |
| 4 nodes, two runs | 4.1 to 5.8 s; 5.5 to 6.7 s | 6.1 s; 7.0 s | 10.7 s; 12.0 s |
| 4 nodes, exchanging | 5.3 to 5.5 s; 5.7 to 5.9 s | 5.9 s; 6.3 s | 10.3 s; 10.1 s |

The 32-node rows are one run each. Of their 2.4 s, 1.4 s is a late last commit in the first, which need not depend on the exchange.
The launcher's CPU time rose by 0.4 s. The exchange gains nothing on cores of equal speed, or with one node per machine.

**On a quiet machine, most of that gain was absent.** Five alternating runs of 32 nodes without the profiler, on memory that had just been
touched, compared the exchange and the larger batches below with neither. They did not evaluate the models.

| Runs | Survey's duration | Served and saved | CPU time per node, until its exit |
|---|---|---|---|
| Neither | 5.23 and 5.25 s | 11.6 and 11.5 s | 10.8 and 9.9 s |
| Both | 5.02, 5.01 and 5.07 s | 11.7, 10.7 and 11.3 s | 11.1, 10.3 and 10.2 s |

The batches alone would explain those 0.2 s, and the totals overlap. So the exchange is shown to help only beside other work, and
was removed from the launcher. The target of 9 s is missed: the nodes' CPU time is too high for it. In two of the five runs, 99% served the model only 0.5 and 0.8 s after it was saved,
which is not diagnosed.

The exchange also made comparisons precise: two fleets of 2 nodes run side by side, and exchange cores with each other.

| Change | Gain by itself | Kept |
|---|---|---|
| A backlog of signatures runs in batches of 320, and only the passes over the readings in chunks of 80 | 0.15 to 0.22 s per node in three such pairs. All 25,600 compared signatures are equal | Yes |
| The same with chunks of 40 or 160 | 6 to 11% and 14 to 20% slower than with 80 | No |
| Devices are allocated in the planned tree's depth-first order | Protocol -3%, +1% and -2% in three pairs | No |
| `np.setbufsize(1024)`, which avoids copies of broadcast operands | Halves such an operation alone, but -2 to +10% for a signature | No |
| Looking up the normal draws 2 or 4 devices at a time | None | No |
| `MADV_POPULATE_WRITE` for new memory | 2.2 instead of 2.5 µs per page | No |
| Huge pages for new memory | 0.5 µs per 4 kB if the virtual machine has kept them, but 17 µs for nearly all here | No |

Wrong guess: that the kernels wait for memory. Chunks that fit the L2 cache lose more to NumPy's calls than they gain.
Not tried: omitting the markers at a first boot, because a device cannot tell that boot from one after the loss of its disk.

## Ratios to the first two versions

400,000 devices on 32 nodes of an otherwise idle machine, `--rounds 1 --sample 400`, three alternating runs each.
Every run passed the accuracy gate and P1 to P4.

| Seed | Earlier commit | Later commit | Ratio of the medians |
|---|---|---|---|
| 167 | d512fb0: 31.8, 24.6 and 39.8 s | 6de16b4, every device training: 16.0, 15.2 and 13.7 s (the last with `--rounds 20`) | 0.48 |
| 173 | 838f9b3: 42.6, 45.4 and 35.2 s | The changes of a6e2a33 on 0ff6f6e, with samples: 13.1, 11.0 and 11.1 s | 0.26 |

The first ratio is too favorable: d512fb0 had a slow bootstrap in one run, and changed its proposer in another. Against its
usual 25 s, the ratio is 0.61. Across the two rows, samples give 0.35 of d512fb0, or 0.45 of 25 s, and training every device gives
0.36 of 838f9b3 (computed).

## 3,000,000 devices

One run at 6de16b4 took 114.7 s, and misses 100 s. The model was saved at 99.7 s. The first epoch, at 53.7 s, had only 2.19 million
members. Round 1 then took two epochs and 55.7 s to reach 99%, and 230 kB per device instead of 4.4.

The cause is inferred, not traced. A node of 93,750 devices needs about 41 s for the survey (computed from 5.5 s for 12,500),
and the first collect wave's timeout is 30 s plus 20 traversals of the tree. The other 810,000 devices must then join by
name, in records that every device receives. With a complete survey, time to model would be about 85 s (computed).
A larger constant would only move the limit. Extending the first wave while its answers still grow was not built, so this row has
no design of its own, only those for 400,000 devices above.

## Against 0.2.0 at 9ba00aa

Seed 179, three alternating runs on an otherwise idle machine, without the core exchange.

| Figure | 3afdbbf | 9ba00aa | 9ba00aa, every device training |
|---|---|---|---|
| Time to model | 21.1, 17.3 and 18.5 s | 12.3, 11.3 and 10.9 s | 16.3, 14.6 and 15.0 s |
| The round in which a node is killed | 8.4, 8.3 and 7.7 s | 4.6, 3.8 and 3.9 s | 9.6, 7.0 and 7.0 s |
| The whole `meshfl up`, seed 139 | 25.4, 25.1 and 24.1 s | 14.8, 15.1 and 14.4 s | |

### Bytes in later rounds

| Rounds in the run | Mean bytes per device and round |
|---|---|
| 1 | 4.3 to 4.5 kB |
| 3 | 18.2 to 20.5 kB; 3afdbbf sends 5.7 to 5.9 |
| 100 | 24.7 kB |

**Wrong guess: that filling the member table explains the bytes.** It is full after 13 epochs, but the mean of 100 rounds is no lower.

The cause is the proposal's `marker_list`, which holds the restarted devices' nonces and reaches every device, so it grows with the fleet's churn.
In `experiments/epoch_cost.py lan DEVICES 0`, the last three proposals' lists had 101 to 211 bytes at 6,000 devices, and 715 to 1,264 at 24,000
(simulated). No other field of the proposal grew, and the bytes per device-epoch rose by about as much, from 1,258 to 2,075. That is about 17 kB
at 400,000 devices (computed). Sending each subtree only its own part of the list was not tried here.

## Recorded holders against 0.4.0

Three alternating runs with seed 227 gave e62e2187 a time to model of 16.1 s (15.5 to 16.4), against 16.8 s (15.4 to 17.7) for 0.4.0: no gain. The round with a kill took 7.6 s against 7.9 s.
[The cold start without a choice wave](complete-member-table.md#at-400000-devices) has the next figures.

## Figures at commit 07684d0f

### One machine

Measured on an otherwise idle AMD EPYC virtual machine with 32 vCPUs and 128 GiB, on a shared host, with OpenBLAS
limited to AVX2 and compiled bytecode. A client requests 40 forecasts a second, of uniformly drawn devices. The first
table has the median and range of three runs, alternating with release 0.2.0, in which every device trains.

```sh
python benchmarks/time_to_model.py --devices 400000 --nodes 32 --sample 400 --seed 179 --rounds 3 --fault kill
python benchmarks/runtime/command_times.py up --devices 400000 --nodes 32
```

| Figure | Target | 0.3.0 | 0.2.0 | Met |
|---|---|---|---|---|
| Time to model | 9 s | 11.3 s (10.9 to 12.3) | 18.5 s (17.3 to 21.1) | No |
| The same with `--set training_sample_size=0` | 12 s | 15.0 s (14.6 to 16.3) | The same | No |
| The whole `meshfl up --rounds 1`, with provisioning | 13 s | 14.8 s (14.4 to 15.1) | 25.1 s (24.1 to 25.4), not verified | No |
| Bootstrap, until the partition is committed | | 7.9 s (7.5 to 7.9) | 9.1 s (8.8 to 10.9) | |
| Round 1, until 99% serve it | | 2.9 s (2.9 to 3.7) | 9.4 s (8.5 to 10.2) | |
| Round 3, in which a node is killed | 9 s | 3.9 s (3.8 to 4.6) | 8.3 s (7.7 to 8.4) | Yes |
| The same with `--set training_sample_size=0` | 9 s | 7.0 s (7.0 to 9.6) | The same | In two runs |
| Peak memory per device | | 29.8 kB | 31.9 kB | |
| Message bytes per device and round, mean | | 19.1 kB (18.2 to 20.5) | 5.9 kB (5.7 to 5.9) | |
| The same, busiest device | | 267 kB (255 to 353) | 75 kB (73 to 76) | |

Release 0.5.0 (c1fa37b) ran the first command three times with `--sample 200 --seed 313 --rounds 8`. The round with the kill depends on the node
that the seed selects, and on the machine: another set of three runs, with seed 311 on a contended host, took 11.4 to 15.3 s.

| Figure | Target | 0.5.0 |
|---|---|---|
| Time to model | 9 s | 14.6 s (14.6 to 14.7) |
| The last round, in which a node is killed | 5 s | 10.6 s (10.5 to 11.0) |
| Round, p50 | 3 s | 4.8 s (4.8 to 4.9) |
| Message bytes per device and round, mean | 8 kB | 17.0 kB (16.9 to 17.1) |

Release 0.4.0 (d840653) ran 100 rounds on a busy machine, with the kill moved to the partition's epoch (`at_phase="commit"`) and a
restart after 30 s. It saved all 800 versions, and each of 490,846 restarted devices waited at most 2 rounds.
A round took 6.3 s at p50 and 28.5 s at p99.

The next figures are single runs of `time_to_model.py --devices 400000 --nodes 32 --sample 400`:

| Further arguments | Figure | Target | Result | Met |
|---|---|---|---|---|
| `--seed 149 --rounds 100` | Round, p50 / p99 | p99 4 s | 6.2 / 15.9 s | No |
| | Rounds until a restarted device serves, p50 / p99 / maximum | 3 | 1 / 2 / 3 | Yes |
| | Skipped versions | 0 | 0 of 800 | Yes |
| `--seed 167 --rounds 20 --set training_sample_size=0` | Round, p50 / p99 | p99 5 s | 6.2 / 9.6 s | No |
| `--seed 163 --rounds 3 --fault freeze` | The round in which a node freezes | 9 s | 6.8 s | Yes |
| `--seed 163 --rounds 3 --fault kill --fault-target proposer` | The round in which the proposer's node is killed | 9 s | 8.3 s | Yes |
| `--seed 163 --rounds 1 --parquet` | Time to model from `readings.parquet` | 18 s | 14.6 s | Yes |
| `--seed 167 --rounds 1 --devices 3000000` | Time to model | 100 s | 115 s | No |
| | Peak memory of all nodes | 128 GiB | 66 GiB | Yes |

The host was contended during the 100 rounds: the vCPUs waited for it 29% of their runnable time, and time to model
was 31.9 s. The last 50 rounds had a median of 5.0 s and a maximum of 7.0 s, so they miss the target too.

`python benchmarks/runtime/command_times.py init --devices 400000` provisions one node per device in 90 s (one run; target 120 s).

**Roofline (computed).** Each core has 12,500 devices. Alone on a core, a device needs about 70 µs to
generate its readings, 155 µs for its signature, 112 µs for its first update and, with a minimal protocol,
25 µs for each of two epochs. With 1.2 s of startup, that is 6 s if every device trains, and 4.7 s with
the samples, which hold 4% of the devices. The measured times are about 2.5 times those. With all 32 vCPUs busy,
the three kernels take 1.7 times as long, and the protocol takes 160 µs per epoch (profiled).

Serving has the live cycle, and slow nodes the gaps under faults.

### Against a peer

Federated averaging of a 32-32-4 perceptron, 16 SGD steps per round, 10,000 devices, no churn. Measured on
the same 8 vCPUs of that machine, in three alternating runs each. meshfl runs on real nodes with
TLS, fsync and consensus. pfl runs 8 workers and a NumPy model, with no device network and no disk.

```sh
taskset -c 0-7 python benchmarks/peers/pfl_throughput.py --rounds 10   # needs: pip install pfl torch
```

meshfl completes 2.06 times the device-rounds per second of pfl (1.55 to 2.46), which misses the target of 2.5.

### What the fixes of 0.4.0 cost

Measured on a busy 32-core machine against 0.3.0, unless noted. The journal has each method.

| Fix | Cost |
|---|---|
| All, in the main job | Time to model rises by about a quarter on an idle machine |
| Verified stores | About 2.5 s per GB at each start |
| Readings that survive a damaged log | 3 fsyncs per post instead of 1 |
| Votes that survive a truncated log | 2 fsyncs per commit of the state instead of 1 |
| Noticing a damaged index | About 5 times the CPU time of a small commit |
| Ended long faults | The device is fitted at every step for up to a week |
| Corrections in history files | Each change of a file reads all of it |
| The last row of a timestamp | An unsorted file of 8 million rows takes 11 s and 375 MB instead of 2 s and 120 MB |
| Exact member counts | Two more traversals of the tree per partition (computed) |
| Contact on field links, and witnesses' successors | Under churn, storms and cuts, 20 to 37 kB per device and round instead of about 16. Idle links are unchanged (simulated) |
| Successors | While a round is on no connected node and any voter is absent, blank and new devices are not ready |
| Keys in the roster | 16 bytes per replaced node, and one early round per `revoke` or `replace` (computed) |
| Named boots, and a longer lineage | 17 bytes of roster per named node (computed), and up to 45 kB per whole record |
| Copies of other nodes | A fleet of over 1,024 nodes (256 on field links) needs 50.5% of its devices to train (computed) |
| Readiness after a crash | One early round per node crash, and up to 5 after a disk recovers (computed) |
| Stable members | A device whose load changes stays in its frozen cluster until that resumes |
| Resumed clusters | At most one more epoch without versions, after a repartition without them (computed) |
| Clusters on slow disks | All rounds wait for the disks that one cluster's majority needs, up to 30 s per write |
| Current exports | On field links, `export` takes 60 s for about a round after a witness stops |
| Bounded send buffers | A backlog of over 1 GiB closes a stream connection |
| Contact over added field links | 0.35 kB per link and round (computed) |
| Readiness | Nodes are unready from a revocation until its epoch. A repartition, `horizon` or `model` waits up to 3 epochs for an ending cluster's witnesses |
| Import from the whole input | 1.5 to 1.8 times the CPU time. Parsing a quoted CSV file takes up to 4 times as long, also on a node |

## 6bc548f6 against 0.4.0

Seed 613, three alternating runs of 8 rounds, with a random node killed in the last. The first pair ran on a contended host.

| Figure | 0472691 | 6bc548f6 |
|---|---|---|
| Time to model | 18.1, 13.9 and 15.9 s | 12.5, 10.8 and 12.2 s |
| Round, p50 | 5.9, 4.6 and 4.5 s | 3.8, 3.6 and 3.4 s |
| Slowest round | 6.7, 5.4 and 9.1 s | 6.5, 5.4 and 4.6 s |
| CPU time per device and round | 260, 219 and 229 µs | 193, 162 and 165 µs |

The ratio of 0.77 misses the target of 0.52. The survey still ends after 7 to 8 s, and half of its CPU time is [readings and signatures](survey-cost.md). [The protocol's share](device-cpu.md)
would need compiled arrays. In two of the three runs, 99% served the first model 1.5 s after its save instead of 0.6 s, which is not diagnosed.
