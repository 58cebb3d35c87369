# Memory of a one-device node

The limit is 100 MB. At `--horizon 192` with holidays, a node had 103.9 MB after 7 rounds, and 98.4 MB at
horizon 4 (measured; `python benchmarks/forecast_memory.py`). Of that, 42 MB are pages of shared libraries.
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
