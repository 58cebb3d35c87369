# Winning back the choice wave

**Problem.** The [choice wave](first-choice-wave.md) added 1.3 to 1.5 s to the cold start of 400,000 devices on 32 cores, which then took 13.8 s. The target was 9 s, or 0.76 of
release 0.5.0. The other fixes since 0.5.0 showed no cost of their own in the profile.

**Result: the wave is won back, and the target is missed.** Time to model equals that of 0.5.0. A node of 100,000 devices needs 0.69 of its former CPU time.

## Totals

Measured on an otherwise idle AMD EPYC with 32 vCPUs, in three alternating runs each: the median, and the range. Every run passed P1 to P4 and the accuracy gate.

```sh
python benchmarks/time_to_model.py --devices 400000 --nodes 32 --sample 20 --seed 907 --rounds 3 --trace
python benchmarks/time_to_model.py --devices 400000 --nodes 32 --sample 20 --seed 911 --rounds 6
python benchmarks/time_to_model.py --devices 50000 --nodes 4 --sample 20 --seed 911 --rounds 1 --parquet --set training_sample_size=32
python benchmarks/time_to_model.py --devices 2000 --nodes 4 --sample 20 --seed 911 --rounds 1
```

| Figure | Before | After |
|---|---|---|
| **Seed 907: c761c4cd, against the first three changes below, and no poll before a partition** | | |
| Time to model | 13.8 s (13.7 to 15.4) | 12.3 s (12.2 to 12.6) |
| The median of rounds 1 to 3 | 4.1 s (3.6 to 4.5) | 3.3 s (3.2 to 3.3) |
| **Seed 911: 0.5.0, against all changes below but the growing poll interval** | | |
| Time to model | 11.5 s (11.3 to 13.9) | 11.6 s (11.3 to 12.6) |
| Round, p50 of 6 | 3.1 s (3.1 to 3.8) | 2.9 s (2.9 to 3.0) |
| Time to model from `readings.parquet`, 50,000 devices | 11.2 s (10.7 to 11.4) | 9.0 s (8.9 to 11.1) |
| Time to model, 2,000 devices | 1.7 s (1.6 to 1.9) | 1.7 s (1.5 to 1.8) |

The second comparison includes all other changes since 0.5.0. Two nodes of 100,000 devices on a busy Xeon took 113 s
to a model before, and 80 s after, with 1,091 and 753 µs of CPU time per device (measured once each, with a sampling profiler).

## Each change by itself

CPU times are from variants that ran [at the same time on one core](device-cpu.md#method), unless they name a profile.

| Change | Gain |
|---|---|
| [Repairs and fetches overtake a wave](bugs/repaired-subtree-serves-late.md) on a large host | From the decision until 99% serve the first model: 1.3 s (0.9 to 1.4), then 0.75 s (0.7 to 0.8), in the runs with seed 907. The CPU time is unchanged |
| A commit reuses the device's choice. A process computes the closed clusters and a choice's history event once. A relay merges each cluster's vote sets in one step. A commit tests for a generation first | 0.91 of the first two epochs (0.90 to 0.92), with equal histories. The choice wave takes 0.81 s of CPU time per node instead of 1.11 |
| [Initial timeouts grow with the node](bugs/large-node-surveys-twice.md) | With 100,000 devices per node, one survey of 41 s instead of two that took 57 s. None up to 20,000 |
| No poll for early rounds before a partition. Beyond 20,000 waiting devices, the interval grows | 37 to 1 µs per device with 100,000, and 5 µs with 12,500 (profile). A restarted node of 100,000 devices asks for its early round after 10 s instead of 2 |
| The decoded Parquet file holds runs of timestamp differences, and rows are averaged by column | Per device, 230 to 200 µs in the launcher, and 215 to 107 µs in the node. A node that reads the file itself: 243 to 189 µs. With random jitter in every timestamp, 661 to 719 and 395 to 335 µs. One comparison each, with equal series |
| Three passes less over a signature's readings | 0.98 of the time from the recipe to the signature (0.97 to 0.98), with equal signatures |
| `--churn` keeps its returns in a heap | 20 to 6 µs per device with 100,000 (profile); none with 12,500. It is the fault injector's time, which only benchmarks pay |

## Without a gain

| Option | Result |
|---|---|
| Collapsing the heap to huge pages right after the construction | Costs 27 to 47 µs per device, and saves 2 to 37 in the first two epochs (6 pairs) |
| Cheaper merging of boot claims and decoding of vote sets | 1.00. Reverted |
| The assignment rule as a batched job | Not built. It takes 7 µs per device, and the job's completion would be one more visit to a cold device, at about 8 µs (estimated) |
| Per-device CSV files | They take 2.6 ms per device, of which about half is PyArrow's parser and casts. The averaging above saves 2% |

A `readings.parquet` that is sorted by time, against the manual, takes 1.4 ms per device in the launcher for 4,000 devices, and more in a larger fleet. That was left.

## What stands in the way

With seed 907, the mean node computes for about 10.5 of the 12.3 s:

| Imports | Construction | Readings and signatures | Survey | Choice | Propose | Commit and collect | Propose | Commit and serve |
|---|---|---|---|---|---|---|---|---|
| 0.9 s | 0.6 s | 3.7 s | 1.8 s | 0.8 s | 0.5 s | 1.2 s | 0.5 s | 0.6 s |

So 9 s needs about 30% less CPU time, and every part is flat. No line of a signature has over 8% of its time, and it makes about 85 passes over the readings, of which format 2 needs nearly all.
The protocol runs about 17,000 bytecode instructions per device up to the first model. Its largest function has 5% of the time, and its largest line 2%. A regular round has 2.2 s of CPU time per node,
against a target of 2.4 s in all. Only [compiled arrays](device-cpu.md#arrays-with-a-compiled-kernel) have shown a larger gain.
