# The latency of a forecast during training

**Problem.** With 400,000 devices on 32 nodes and 32 cores, a forecast during training had a p99 of 99 to 201 ms, against a target of 50 ms.

## Where the time went

A timer of 2 ms on each node's event loop found every gap of over 25 ms, and a signal sampled the stack every 4 ms. Measured at 86f8b202 plus unrelated
fixes, in three runs of `benchmarks/time_to_model.py --devices 400000 --nodes 32 --rounds 8`:

| What held the loop | Gaps per run | Mean | Longest |
|---|---|---|---|
| The network's gradient, for all contributors of a batch | 20 to 21 | 178 to 235 ms | 676 ms |
| The network's validation losses, for all validators of a batch | 35 to 53 | 83 to 119 ms | 759 ms; 2,562 ms in a later run |
| Full batches and slices, before a node's first forecast starts its pacing | About 270 | 35 to 42 ms | 155 ms |
| A device's restart scans the queued messages; the history's traffic record | About 50 | 33 to 40 ms | 84 ms |

Gaps of over 50 ms covered 0.6 to 1.0% of the time, so the p99 lay on their edge, and varied widely. The forecast itself takes 16 to 17 ms of CPU time
when all 32 cores are busy, and 8 to 11 ms on the idle machine. The GIL, garbage collections and the request gate contributed nothing measurable.

**Wrong guess: smaller batches suffice.** The existing pacing shrinks a batch to two devices, but one gradient alone takes about 100 ms.

## Changes

| Option | Verdict |
|---|---|
| Updates and scores pause between stages, as listings do (`node/job_runner.py`) | Chosen. The results are equal, and the host handles its messages between two slices |
| A worker thread, as for [custom models](bugs/long-update-blocks-node.md) | Not built. On a shared core it would double the forecast's 17 ms, and its heap would raise a small node's memory |
| Always use short slices | Not built. It would cost the cold start system calls, and helps only each node's first request |
| The guard replays 24 origins in one chunk on a node of 24 devices or more | Kept. Such a forecast took 55 to 107 ms in four chunks; the gain was not measured alone |
| Fewer NumPy calls: medians, axis moves, window views, and a mixture that ends early | Kept. 4,770 Python calls per forecast became 3,940; release 0.5.0 has 3,990. The outputs of 192 devices are bit-equal |
| The longest stage of a listing is split, so that its batches grow | Kept; see the listing's row below |

Measured on 32 cores, old and new alternately. Each value is one run; the host of the marked one was contended (293 s of waits for its CPUs, against 1 to 87 s).

| Figure | 86f8b202 | With these changes |
|---|---|---|
| Forecast p99, seeds 811 to 813 | 133, 100, 129 ms | 199 (marked), 62, 51 ms |
| The slowest forecast | 856, 748, 2,112 ms | 665 (marked), 116, 84 ms |
| Median round | 3.7, 3.7, 3.9 s | 4.2 (marked), 3.7, 3.5 s |
| Forecast p99, seeds 821 to 823, with later changes of the protocol | | 69, 57, 50 ms |

The target of 50 ms is thus missed narrowly. The CPU time of a forecast, on three generated fleets of 192 devices at horizon 4:

| Figure | 0.5.0 | With these changes | 86f8b202, on the first benchmark's machine |
|---|---|---|---|
| Alone | 7.9, 7.8, 7.8 ms | 8.4, 8.5, 8.4 ms | 11.1, 9.9, 9.8 ms, against 13.1 (marked), 9.7 and 8.4 with the changes |
| In a listing | 1.14, 1.43, 1.39 ms | 1.27, 1.50, 1.46 ms | 1.52, 1.45, 1.31 ms, against 1.39, 1.39 and 1.22 |

A forecast still takes 5 to 11% longer than in 0.5.0. That is the arithmetic of the mixture's features.

## What stands in the way

The forecast's own p99 is 33 to 41 ms, of which about 10 ms are waits for a core that the benchmark's client and observer share. A request also waits
for one slice of 5 to 10 ms. The forecast's profile is flat: in a batch, no line takes over 2.2%.

## Listings during back-to-back rounds

`forecast --all` took 137 s for 10,000 devices per node, and 14 to 28 s between rounds. That is the [gate's](request-gate.md) share: a fifth of 137 s is
27 s. It was not changed. A share of a half would give 55 s, and double every round meanwhile (computed). At the default interval, a node trains for
seconds in 15 minutes.

## Other limits

Tried on real nodes with the same trace, each once:

| Case | Longest gap |
|---|---|
| Horizon 192, 1,000 devices per node | Under 0.4 s |
| A model of 2 MiB, 200 devices per node | 0.46 s. A node then takes 4.5 MB per device |
| 100,000 readings in one post, for 4,000 devices | Under 0.3 s |
| An enrollment of 25,000 devices, a revocation of 3,000 | [0.5 s and 0.4 s](bugs/bulk-enrollment-blocks-node.md) |
| [A year of versions of 8 clusters](bugs/listing-of-one-cluster-blocks-node.md), 1.1 GB | 1.0 s before its fix. The node starts in 13 s, and lists all 280,000 versions in 112 s, on a shared core |
| [A new readings.parquet](bugs/changed-reading-file-blocks-node.md), [many missed changes](bugs/long-chain-of-changes-blocks-node.md), [full collections](bugs/full-collections-block-large-nodes.md) | Each blocked the node, and was fixed |
