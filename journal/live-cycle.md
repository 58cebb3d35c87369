# The cost of the live cycle

**Problem.** Every 15 minutes each device takes a reading, trains and serves a forecast. For 400,000
devices on 32 cores the goals are 8 s, which is 640 µs per device; a p99 of 25 ms for single forecasts;
and 40 kB per device. At 2519418, three nodes of 12,500 devices took 15.6 and 17.0 s, of which the
forecasts took 6.2 and 6.7 s, with a p99 of 229 ms and 51.6 kB.

Unless marked, figures are measured once on a shared machine, where the same code takes up to 1.8
times as long when the other cores are busy. Ratios are therefore medians of 31 pairs that alternate
both versions in one process. Current figures are in `docs/reference/benchmarks.md`.

## Forecasts

**Roofline (computed).** A pass over a window of 2,688 loads takes 0.4 µs in the processor's cache. The
pipeline needs about 120 passes and a sort: 55 µs. A batch also costs 1.2 to 2.2 ms of NumPy calls,
whatever its size. One fit in 192 steps adds 40 µs.

| Change | Time of a batched forecast | Kept |
|---|---|---|
| The analog search keeps all temporaries within a chunk, and shares the calendar's distances | 0.91 | Yes |
| The band expands two limits instead of three series; rounding avoids `np.where` | 0.96 | Yes |
| A batch pauses between stages, and so has 96 devices instead of 24 | 0.70 | Yes |
| Both baselines share their sums over days | 0.98 | No: its cache held a whole batch |
| A NumPy buffer of 1,024 values, which halves a broadcast product by itself | 0.98 | No |

With the three changes, two nodes listed their forecasts in 4.3 to 4.6 s, expired fits included.

**Wrong guess: that large batches lose on a full machine**, where they leave the processor's cache.
With `benchmarks/forecasting/serving_cost.py` on all 32 cores of another machine, batches of 32, 64, 96 and 160 took
255 to 283, 202 to 228, 143 to 245 and 145 to 207 µs (four processes each). Memory sets the limit of 96.

The second design does less instead of doing the same faster. `serving_shortcuts.py` (an experiment of commit 0472691) gives,
for 192 devices and the first residual layer:

| Design | In a batch | With a fit | Error on Swiss / buildings / `regional` |
|---|---|---|---|
| The whole pipeline (kept) | 167 to 176 µs | 8.0 to 9.3 ms | |
| A window of 1,344 steps | 117 to 124 µs | 7.7 to 8.9 ms | +2.1% / +0.1% / +0.6% |
| A fit on 1,344 steps | 155 to 177 µs | 6.4 to 7.2 ms | +2.5% / -0.2% / +1.4% |
| No residual layer | 107 to 124 µs | 7.7 to 8.5 ms | +13% / +4.0% / +4.7% |
| All three | 75 to 106 µs | 6.3 to 7.1 ms | +18% / +4.5% / +6.7% |
| One Newton step instead of two | 169 to 178 µs | 7.0 to 7.8 ms | -0.1% / 0% / -0.1% |

So 75 µs is the price of a forecast with up to 18% more error. **Wrong guess: that one Newton step is
free.** The error did not change, also a day ahead, but 55% of skewed loads then lay below the median.

A fit has a flat profile: its largest line, a Gram matrix, takes 9%. A shorter path for quantiles
without gaps was the only change; with the shared sums above, a fit took 0.97 of its time.

At full size the cycle **misses** its goal: the round alone takes 7 s, and the forecasts 6.1 s. In one
of the two cycles they took 12.1 s, which is unexplained and did not recur on two nodes. There, a listing
of 4.4 s spends 2.6 s in the pipeline, 0.4 s on fits, 0.5 s on the protocol's work after the round, and
0.8 s on statuses, JSON and the event loop.

Not built: Numba needs 147 MB per node, or 12 kB per device. Keeping each device's day sums and analogs
between steps needs about 3.5 kB (computed), and makes a forecast depend on earlier requests.

## Single forecasts

A request waits for the longest piece of work that the event loop does not interrupt.

| Cause | Change |
|---|---|
| A listing's batch took 10 ms | Its stages take at most 8 ms |
| A full garbage collection of 0.6 s was charged to a request, whose debt blocked all requests for 3.0 s | A turn costs at most 0.1 s of credit |
| Short slices ended 10 s after a node's last forecast, so its first request of a round waited up to 39 ms. At 200 requests a second on 32 nodes, those are about 2% (computed) | They last a round interval longer |
| A listing shortened the next round's training batches, although nobody waited | Only single forecasts do so |

With one connection per node, two nodes had a p99 of 45 and 48 ms before these changes, and 18 to 23 ms
in four later cycles. Rounds of the residual layer had 32 ms, since a contribution to it cannot be
interrupted, and two nodes hold 16 times the contributors that each of 32 does.

The second design, `experiments/joined_requests.patch`, lets queued requests for one model share a
batch. With 32 connections on one node of 4,000 devices it answered 245 to 273 requests a second instead
of 196 and 212, but the p99 stayed: 496 to 586 ms against 540 and 574. Eight clusters divide the queue
into small batches, and a request passes the gate twice. On 32 nodes few requests queue at all, so it
was not kept. The p99 there is 28.9 ms: a **miss**.

### Listings beside single forecasts

With 16 closed-loop connections per node, a listing of 12,500 devices took 74 s: each step waited for the
whole queue, and for 20 ms more. It also yielded only after every second step, since a step's time was
recorded after that decision. One idle node of 3,000 devices, with a quarter to a half of them on cluster
models, and the three versions running at the same time:

| Version | Listing alone | Beside 16 connections | Their requests a second | p99 at 50 requests a second |
|---|---|---|---|---|
| Before | 0.82 s | 5.2 s | 998 | 22 ms |
| [A queue per route](load-shedding.md), so a step waits for one request | 0.63 s | 3.6 s | 726 | 19 ms |
| A yield after each step, for 4 ms on average; batches sized by CPU time; shorter stages (kept) | 0.59 s | 1.2 s | 627 | 14 ms |

The pipeline itself has a flat profile: its largest line takes 5.5%. Computing the analogs' rows in place
from one another gave 0.995 of the time, and was not kept. Of the CPU time by which the event loop was
blocked beyond 11 ms, 81% was in contributions to the residual layer, which still cannot be interrupted.

## With training samples

Two nodes of 12,500 devices, with `--set training_sample_size=128 --rate 13 --connections 2`, have the load per node of the
full size. One run at ce9e440, on a machine at a load of 35:

| Cycles | Seconds | Round; forecasts | Single forecast, p99 |
|---|---|---|---|
| Three at a fixed rate | 5.9, 9.4 and 7.9 | 3.8; 3.7 | 33 ms of 303 requests |
| Three with a busy connection per node | 16.2 to 17.1 | 7.8; 8.4 | 28 ms |
| The first after a restart | 7.7 | 4.5; 3.1 | 58 ms of 101 requests |

Peak memory was 34.9 kB per device. In a separate run of seven rounds, most slices over 19 ms were training batches in rounds of the
residual layer. These two nodes hold three times the contributors that each of 32 does (computed).
Storing a window as two planes, for an aligned read, took 7.3 µs instead of 4.1.

## At full size

One run at de3a28e, with 400,000 devices on 32 nodes of an otherwise idle machine. The column for 0.2.0 is an earlier run.

| Figure | 0.2.0 | de3a28e |
|---|---|---|
| Cycles at 200 requests a second | 20.0 and 13.6 s | 9.15 and 8.98 s |
| Their single forecasts, p99 | 25.5 ms | 23.4 ms; by cycle, 27.2 and 19.5 |
| Cycles at 32 connections | 19.5 and 19.1 s | 13.34 and 13.13 s |
| Their single forecasts, p99 | 28.9 ms | 22.8 ms; by cycle, 24.2 and 21.7 |
| The first cycle after a restart | 148 s | 7.93 s |

The cycle still **misses** 8 s. The round fell to 3.2 s, but the forecasts only from 6.1 to 5.6 s. The cycle takes 771 µs of CPU time per
device, against the 640 µs that 8 s allow. The shortcuts above would save about 1 s (computed) for up to 18% more error, and stay rejected.

## Memory

Peak RSS per device, on nodes of 12,500 devices whose histories have left the window:

| Change | Saves | Result |
|---|---|---|
| None | | 52 kB |
| A window of 2,880 steps instead of 5,376, which no fit has read since it shrank to 2,688 | 10.2 kB (computed) | 43.9 kB |
| Shared neighbor indexes, bound methods instead of `partial`, 12 cached calendars instead of 32 | 1.6 kB (computed) | 39.2 kB in round 9, against 41.1 |
| Three bytes per load, at 3 µs more per read of a window | 3.0 kB (computed) | 36.1 kB in round 6; 39.4 on 32 nodes in round 12 |

These nodes had stored 35 days. One with `--stored-days 365` had 36.3 kB in round 8.

Two bytes would save as much again and change no forecast of a given model, but would make nearly flat
loads look stuck or quantized to the signature.

**Wrong guess: a leak.** Before the last change, memory grew to 46 kB in 27 rounds. A stopped device
stays referenced by its tree's timer for 15 minutes, and then waits for a full collection. The benchmark
has 15 minutes of churn in every 18 s; at the real interval that is two rounds of churn, or 0.5 kB.

## `readings.parquet`

| Change | Before | After |
|---|---|---|
| One file in memory per core: 16 processes write 1.3 GB | 1.4 s, or 5.8 s for 400,000 devices (computed) | 0.13 s |
| `mmap` of the one file instead (not kept) | 1.4 s | 0.53 s |
| No search for outlying dates if a history's bounds exclude them: a node of 12,500 devices | 0.87 s | 0.41 s |

The first cost is invisible on four cores: a write to a file in memory holds its inode's lock. Decoding
400,000 devices then took 5.0 s and 73 s of CPU time, beside a load average of 19.

On 32 cores of another machine, start-up took 7.0 s against 2.2 from a recipe, and time to model 27.6 s
against 22.7. An earlier pair with the same decoder had 44.4 and 27.4 s, with start-ups of 12.1 and 3.0 s;
during that Parquet run, the virtual CPUs waited 319 s for their host, against 4 s. Each is one run.

## Commands at ten times their usual size

`benchmarks/runtime/command_times.py run` and `offline`, for 20,000 devices on two busy cores:

| Command | Wall / CPU seconds | Finding |
|---|---|---|
| `simulate --rounds 2 --predictions` | 193 / 356 | 11 million forecasts at 28 µs each, on all cores |
| The first `forecast --all` / a later one | 79 / 3.9 wall | A fit per device |
| `audit` | 73 / 117 | Now 0.82 of the time: a filter that fits the cache, and patterns that start with a character class |
| `simulate --rounds 2`, with / without `--report` | 63 / 105 and 34 / 50 | |
| `import` of 54 million Parquet rows | 40 / 40 | The slowest on one core. Now 0.76 of the time and 0.84 of the memory: absent columns are not encoded, and sorted series not gathered |
| `fleet freeze`, `set`, `resume` | 22 to 44 / 2 to 3 | They wait for the commit |
| `up --rounds 2 --capture` | 28 / 50 | |
| `generate --write-readings`; `import` of 5 million CSV rows; `report` | 9, 7 and 5 | |
| All others | At most 3.2 | |

## Figures at commit 07684d0f

CPU time per forecast on one core of a busy Intel Xeon machine, with the guard and the peak but without HTTP (`python benchmarks/forecasting/serving_cost.py --horizon H`):

| Horizon | In a batch | Single |
|---|---|---|
| 4 | 0.9 to 1.1 ms | 6 ms |
| 96 | 2.9 ms | 8 ms |

In one live cycle, every device gets a durable reading, takes part in a round and serves a forecast, over HTTP. The table has one run
of each release, from before the guard and the peaks were added, with two nodes and the clients on three cores of an AMD EPYC machine, 5% churn, and 12 single forecasts a second. The run checks the promises,
and compares a sample of the forecasts with offline ones.

```sh
python benchmarks/runtime/live_cycle.py --devices 25000 --nodes 2 --round-interval 30 --stored-days 35 --rate 12 --connections 2
```

| Release | First cycle | Later cycles | Of which forecasts | Single forecast, p50 / p99 | Peak memory per device |
|---|---|---|---|---|---|
| This one | 39 s | 20 and 28 s | 14 and 23 s | 11 / 58 ms | 34.8 kB |
| 0.4.0 | 136 s | 12 and 15 s | 5 s | 7 / 49 ms | 37.0 kB |

The cycle misses its target of 8 s, and the p99 its target of 25 ms. At 100 single forecasts a second per node, a cycle took up to 48 s, and some requests failed.

## With the analog network

The network made a batched forecast four times as slow as in release 0.4.0. A cycle of 12 s allows 960 µs per device, of which posting and forecasting may take 600.
The profile was flat, so the first design removes work without changing a forecast, and the second compares fewer loads. Gains are per forecast at 4 leads, from a line profiler on a busy Zen 4.

| Change | Gain by itself |
|---|---|
| Three quantiles of the whole history come from sorted blocks instead of a sort | 80 µs |
| The neighbors are searched in the 20 groups with the closest members, and gaps are filled once | 35 µs |
| A snapshot skips its array passes where the newest reading is valid and the meter is not coarse | 50 µs |
| The error codes' screen and the bound need no sort and no copy per sign | 30 µs |
| The autoregressions solve two blocks of half the size | 8 µs |
| Chunks of 96 rows instead of 48 | 5%; nothing on a saturated machine |
| The analogs' whole days in blocks of 8 rows, which fit the cache (not kept) | 35 µs |
| **Their days at 32 of 96 lags** | About 100 µs, for 0% to 0.15% more error |
| The same at 24 lags (not kept) | About 12 µs more, for up to 0.2% more error, and three tests failed |
| The [calibration](calibrated-mean.md) | Costs 40 µs |

At first a sampled lag counted for three steps even among the newest, so a lone spike raised a household's median by 107% instead of 61%. The newest 19 lags now count once each, which leaves 76%.

In alternating runs, a forecast took 0.87 to 0.91 ms instead of 1.06 to 1.19 on a saturated machine, and about 0.53 instead of 0.69 on a less busy one. A single forecast and one of 96 leads gained nothing: the
former takes about 15% longer, for the calibration's calls. In a node, a listing takes 0.78 ms per device, of which 0.06 ms is the scoring of live accuracy, and a post takes 0.03 ms. That **misses** 0.6 ms.
No function that remains has over a tenth. Keeping their results between steps was not built: each reading changes the scale on which all of them depend.

Three runs of `live_cycle.py` on two nodes of 12,500 devices, with 12 single forecasts a second, on a machine of 32 vCPUs that other work kept busy:

| Load average | First cycle | Later cycle | Its readings, round and forecasts | Its CPU time per device |
|---|---|---|---|---|
| 43 to 37 | 20.1 s | 16.1 s | 0.35, 2.35 and 13.4 s | 1,310 µs |
| 23 to 50 | 16.0 s | 21.1 s | 0.26, 3.21 and 17.7 s | 1,382 µs |
| 37 to 18 | 16.2 s | 10.3 s | 0.16, 1.60 and 8.6 s | 905 µs |

The first post takes 2.2 to 3.4 s, since it expands each generated history and builds its window.

## A listing on a real node

A sampling profile of a node showed what `serving_cost.py` hides: the guard's replays took 21% of a listing of 4,000 generated devices, and the scoring of live accuracy 8%.
None of these changes alters a bit of a forecast, on generated loads, households or buildings.

| Change | Gain by itself |
|---|---|
| Each stage runs with NumPy buffers of 1,024 values | 6%; 256 values gain the same, and 64 lose |
| The guard replays its 24 origins in chunks as large as its batch, instead of 6 | Up to 8% (computed) |
| A node caches its adapted networks | 0.8 ms per batch or single forecast |
| Gathers without the check of bounds, and a masked copy for the baselines' day types | Up to 3% (computed from a line profile) |
| The network pauses between blocks of leads, since a stage over 12 ms keeps a listing's batches small | Not measured by itself |

In one process, alternating by batch, 512 households took 0.85 to 0.89 of the time at 4 leads, and 0.99 to 1.08 at 96. On real nodes, alternating listings took 0.71, 0.90 and 0.90 of the CPU time
at 4 leads, and 0.76 to 1.11 at 96, with a median of 0.96 in seven pairs. The machine was saturated. At a load average of 48 to 68, the live cycle then took 20.2 s and 22.4 s, so it still **misses** 15 s and 12 s.
