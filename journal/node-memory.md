# Memory of a one-device node

The limit is 100 MB. At `--horizon 192` with holidays, a node had 103.9 MB after 7 rounds, and 98.4 MB at
horizon 4 (measured; `python benchmarks/runtime/forecast_memory.py`). Of that, 42 MB are pages of shared libraries.
`malloc_trim` released 8 MB, so temporary arrays mattered more than imports. Trimming alone would have
left the peak, which is what a memory limit sees.

| Change, cumulative | Peak, horizon 192 with holidays |
|---|---|
| None | 103.9 MB |
| aiohttp's client loads no CAs even if `SSL_CERT_FILE` is set, as it was here (about 2 MB); a replay's calendar distances are not cached (0.9 MB each) | 101.4 MB |
| The layer's replay takes one range of leads at a time (2 MB less in that phase), and a fit frees its forecasts early | 99.3 to 99.7 MB |
| A fit does not copy the baseline of all leads (2 MB less in that phase); 16 cached filters instead of 128 (2 MB after 128 rounds, computed) | 100.1 MB: validation had become the peak |
| The output layer overwrites its input | 97.7 MB |

Runs vary by about 0.5 MB. Models, losses and forecasts stayed bit-identical at six horizons from 1 to 192.
A node with up to 100 devices also trims its heap within 2 s of any work, which leaves 94.0 MB between rounds.

No gain: `MALLOC_ARENA_MAX=1` (0.8 MB at first, 0.2 later) and `PYTHONNODEBUGRANGES=1`. A fixed `mmap`
threshold of 300 kB gained 1.4 MB, but makes every large array fault its pages in. `holidays` already loads
only the configured country, and the node has three threads.

A node grows with its rounds. Between rounds 10 and 200, tracemalloc attributes 1 MB to cached models,
0.3 MB to filters and 0.3 MB to pending timers. The model store adds 1 MB by round 700, and SQLite's page
cache up to 2 MB per connection. At horizon 192 with holidays, the peak is 99.5 MB after 300 rounds, but
104.0 MB after 1,200, which misses the limit. It is not known whether the growth ends there.

A page cache of 32 pages was inconclusive in one run each of 1,200 rounds at intervals of 0.1 s, and was
dropped: 95.2 instead of 96.7 MB at horizon 4, but 104.9 instead of 102.9 MB at 192 with holidays.

One part does not end: a witness's index of its saved versions takes 5 MB for a year of one cluster
(tracemalloc, 35,040 versions). Sharing equal lists of witnesses would only lower that to 3 MB, so the
index has to move into the store.

## Growth over the first rounds

After 1,200 rounds at horizon 4, release 0.3.0 peaks at 100.8 MB, against 96.7 for 0.2.0. It is no leak: the
anonymous memory of three one-device nodes on `dtls` rose from 51.5-53.0 MB at round 51 to 57.1-59.4 at round 1,689,
and was 57.5-60.2 at round 4,567. The guess was SQLite's page caches, but 256 kB per connection saved only about 2 MB
at round 1,675, and was not adopted. The rest is unexplained.

## The growth was bounded caches

At horizon 192 with holidays, a node peaked at 102.2 MB in round 7, 110.9 in round 607 and 111.1 in round 1,207. Between the first two,
tracemalloc found 1.8 MB in decoded and encoded models, 0.8 MB in epochs and 0.4 MB in timers. It also caught a validation that held two
arrays of all leads, of 2 MB each. Peaks in round 607, one run each with compiled bytecode:

| Change, cumulative | Horizon 4 | 192 with holidays |
|---|---|---|
| None | | 110.9 MB |
| On a node of up to 100 devices, one soft heap limit of 256 kB for all SQLite connections | About 101 MB | 108.0 MB |
| The five changes below, not measured one by one | 97.9 MB | 102.2 MB |

- The table of shared models holds weak references instead of the last 512.
- 32 decoded models and 128 deltas are cached, instead of 128 and 512. Decoding takes 0.08 ms.
- The baselines of near and distant leads are joined one block at a time. Models, losses and forecasts stayed
  bit-identical at seven horizons from 1 to 192.
- A small node collects the cycles that its imports left, before it freezes its objects.
- A node does not import `multiprocessing`.

After 1,200 rounds, horizons 4 and 96 stay under the limit by about 1 MB, and 192 **misses** it by up to 2.5 MB. Before the five changes,
horizon 4 grew by another 0.5 MB until round 2,000, and no further until round 3,000.

Of the rest, 41 MB are clean pages of shared libraries, 9.5 MB of them in `cryptography`. Unmapping those after the start
would lower the resident size without freeing anything that the kernel cannot already reclaim, so it was not built.

## A generated fleet's tables

At horizon 192 with holidays, tracemalloc found 22 MB in imported code and 1.3 MB in the generator's weather and noise tables, which a node of one generated device used once.
Freeing them lowered the peak after 18 rounds from 101.2 to 99.1 MB. A node that reads files never had them. Compiled bytecode changed nothing, and `holidays` takes 2.6 MB.

## With weather, peaks and live accuracy

With all three, a node peaked at 98.7 MB at horizon 96 and at 103.0 MB at 192 with holidays, after 18 rounds. The proposer has 1 MB more than the others. One run each:

| Change | Gain by itself |
|---|---|
| aiohttp's server is imported without the package's `__init__`, and so without its client | 1.8 MB of imports |
| The system's table of media types is not read | 0.5 MB of imports |
| No call of `np.median`, `np.nanquantile` or plain `np.unique` on a node's usual paths, since they import `numpy.ma` | 1.4 MB of imports |
| A one-device node maps arrays from 64 kB on | 0.7 MB of the peak |
| A small node clears `ROUND_CACHES` when it trims its heap. They held 288 epochs and 128 models | 2.2 MB of the peak after 600 rounds |

The first four gave 95.6 and 99.4 MB after 18 rounds, but 101.0 and 106.1 MB after 1,200. The last one lowered the former to 98.8 MB; the latter was not measured again.
No gain: `PYTHONMALLOC=malloc` (2 MB worse), one arena, and no debug ranges. Imported code still takes 19 MB, and `holidays` 2 MB.

At commit 53d970c8, after 1,200 rounds at intervals of 0.1 s, horizon 192 peaked at 100.2 MB, and at 103.5 MB with holidays (one run each), so both **miss** the limit. They idle at 95.6 and 98.9 MB.
An update, a validation and a forecast each need 2.4 to 3.2 MB of temporary arrays, so shrinking one of them gains nothing.
