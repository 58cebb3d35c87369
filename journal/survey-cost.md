# The cost of the survey outside the protocol

**Problem.** 400,000 devices on 32 nodes took 14.6 s to a model, against a target of 9. The nodes are CPU-bound, and about
half of that time was not the protocol. The aim was to halve that half. **It fell by a third**, and the memory per device by 40%.

All times are measured CPU times on an AMD EPYC with Zen 4 cores, whose 32 virtual CPUs were fully loaded by other work.

## Budget

µs per device until the first model is served, from a sampling profile of `time_to_model.py --devices 25000 --nodes 2 --rounds 1`.
Both commits ran side by side with seeds 601 to 603, with the training sample scaled to a node's share at 400,000 devices.

| Part | 22ad8368 | e631f30e |
|---|---|---|
| Signatures | 129, 117, 113 | 91, 81, 93 |
| Screening and batching the readings | 74, 67, 73 | 14, 13, 14 |
| Expanding the recipe | 56, 48, 46 | 54, 51, 56 |
| Construction | 43, 42, 47 | 37, 40, 41 |
| Imports | 41, 33, 35 | 34, 36, 41 |
| Updates | 30, 30, 30 | 3, 4, 4 |
| Assignment | 21, 21, 16 | 13, 13, 7 |
| Summaries, and the root's partition | 17, 18, 15 | 16, 19, 18 |
| **Sum** | **411, 376, 375** | **262, 257, 274** |
| Peak memory, kB | 30.4, 30.5, 30.6 | 18.3, 18.4, 18.4 |

The second commit also has changes to the protocol, which account for the construction and 1 to 2 kB of the memory.

## Kept

The first five gains are medians of 40 alternating batches of 320 devices, each with one change undone. With all of them, a device
takes 142 µs from its recipe to its signature. Of 20,480 signatures from eight scenarios, one byte differs from 22ad8368, by 1.
`cluster_quality.py`, `cluster_nuisance.py`, `cluster_changes.py` and `cluster_real_meters.py` print equal scores for seeds from 5000.

| Change | Gain by itself | With AVX2 only |
|---|---|---|
| The fault screen sorts 64 samples of a row, and the whole row only if they have a jump | 38 µs | 20 µs |
| Quantiles come from sorted blocks of 512 values, and from a merge of their tails | 34 µs | **A loss of 8 µs** |
| A ufunc buffer of 1,024 values, so that NumPy does not copy broadcast operands | 12 µs; 6 to 15% of an update | 13 µs |
| Gauss-Jordan inversion across the batch; LAPACK only for a block that is not positive definite | 4 µs | 2 µs |
| A node of over 2,048 devices keeps no recipe's history for a signature or an update | 1 µs, and 10.8 kB | 4 µs |
| Only rows with six short runs of readings are searched for coarse intervals | 116 µs with 2% of gaps; none with 0.2% | |
| Epoch 2 does not repeat the assignment rule | About 8 µs | |
| [A training sample of 256](training-sample.md#a-sample-of-256) | 26 µs | |

**Sorting was 30% of a signature's whole cost.** Earlier profiles had shown 5 µs for a row of 2,150 values, and this processor takes
19. With AVX-512, NumPy sorts up to 512 values in registers, at 1 ns each, and partitions longer rows first, at 9 ns. The likely cause
is Zen 4's slow compressing store. The blocks lose on other processors, but less than they gain here, so there is one path.

**Wrong guess: that only training reads a history again.** The first health wave reads every sensor's status. It expanded each
history by itself, which took 270 to 500 µs, timed out, and brought the memory back. A node now keeps the newest 10 steps of an evicted
history, and that wave costs 14 µs per device. A device with a gap among those steps is still expanded: 2% of `regional`, and 18% of `nuisance`.
A forecast or a posted reading keeps the history, as before. The first post for 6,000 devices of a node took 2.1 s instead of 1.2 s (one run).

## Rejected

| Option | Result |
|---|---|
| A signature of the last 14 days instead of 28 | Saves about a quarter of a signature. Nuisance fleets pass in 166 of 185 cases instead of 168, and changed fleets in 62 of 80 instead of 64. Real pilots are no worse (39 of 40 against 38). But nearly half of all bytes change, under stored landmarks too |
| Quantiles and moments from 505 readings, at golden-ratio positions | Saves about 14 µs. Equal scores on generated fleets, 37 of 40 pilots. Single coordinates move by up to 1.2 units of distance. A load that is on for about 2% of the time could also fall on either side of the clipping quantile |
| The first cut before the last signatures | Not built. A device needs its signature before it serves, so no work disappears but the summaries' 13 µs. The rest could only fill idle time, of which the slowest node has [about 1 s](cold-start.md#a-timeline-of-32-nodes). And a small group could lie among the omitted devices |
| Lazy imports | The 0.37 s are flat: no module of the project takes 4 ms, and the packages that a default node could omit add up to about 20 ms (estimated) |
| Expanding only the visible 80% of a recipe | Not built: about 8 µs (computed), and only in runs with a held-out range |
| Chunks of 54 to 320 devices for signatures | Within 4% of each other |
| Other table lookups, or `Generator.integers` for the draws | Equal or slower. The generator stays at 40 to 55 µs |

The rest of a signature is flat: most NumPy calls take under 1 µs per device. The root's partition takes 0.1 s.

## Provisioning 4,000,000 devices

`meshfl init --nodes 320 --region-size 12500` took 104 s, nearly all on one core: 27 s to bisect the mesh, 25 s to place the regions and 20 s to write them.

| Change | Gain by itself |
|---|---|
| Forked workers for both halves of a bisection, and for the regions' placements and files | 104 to 57 s, one run each. The specs are equal |
| The graph comes from SciPy's counting sort, instead of sorted 64-bit keys | 0.75 to 0.13 s for sorted links of 400,000 devices, and to 0.23 s for renumbered ones. With AVX2 only, from 0.21 and 0.33 s |

With both, one run took 51 s at a load of 56. About 20 of the 57 s were reading `links.csv` and building its graph.

The nodes were not run at that size. Nodes that each held one region of 12,500 devices used 17.7 and 18.9 kB per device, so 66 to 70 GiB for the
fleet, and 7.3 to 9.5 s of CPU time each. Ten per core would take 73 to 95 s (computed). A region trains about 2,000 devices in a round, which takes 66 to 82 µs per device.

## The peer workload

With units on the last axis, the perceptron's gradient needs no transposed second factor: 1.5 instead of 2.3 µs per product, and 132 instead of 140 µs per update.
Before that change, meshfl reached 2.0 times pfl (1.6 to 2.1; 5,000 devices on 4 workers, three alternating runs). The target of 4 allows
about 150 µs per device-round at pfl's rate (computed), which the kernel alone nearly takes. So it stays out of reach with NumPy.
