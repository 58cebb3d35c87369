# Reading large, foreign and live histories

All figures are measured on a 32-core AMD EPYC virtual machine with other work running, one run each.
Current end-to-end figures are in `docs/reference/benchmarks.md`.

## A 2 GB file on a node limited to 100 MB

Parsing one small CSV file with PyArrow adds 66 MB of resident memory, and a node needs 83 MB without
it. So nodes with up to 256 devices parse in a child process. Larger nodes parse in their own.

The pass keeps a mean and a count per step. The first version recomputed all steps for every chunk,
which looked harmless: 2 GB of Parquet took 21.5 s. Updating only the chunk's steps gave 10.2 s. CSV
stayed at 17 s; it has fewer steps, and parsing dominates.

A checkpoint is that state plus a byte offset. Hashing the whole prefix would prove it valid, but would
read 2 GB at each restart. Size and modification time alone cannot tell an append from a replacement.
The checkpoint therefore hashes 64 sampled blocks, and misses only an edit of equal length combined with
an append. Parquet cannot be appended to, and a rewrite changes its last row group, so a second
checkpoint precedes that group.

## Directories written by other tools

| Problem | Change | Before | After |
|---|---|---|---|
| A node's 1,250 devices scattered through million-row groups of a 10,000-device file | Keep `device_id` dictionary-encoded | 1.9 s | 0.9 s |
| Time range of 2,000 CSV files, needed when `train_fraction` is below 1 (profiled) | One parse per file, and no signal thread per parse; not measured separately | 9.7 s | 3.9 s |

Each node still samples every file for that range. One `readings.parquet` gives it from the footer.

A wrong guess: the step was first inferred from the distances between sampled rows. A test with a
shuffled file got a step that was too long. Unsorted samples now use the greatest common divisor.

## Posted readings

- **One time axis per node** would keep every batch rectangular, but one device's reading would move
  all windows. Windows are per device, and batches group equal ranges.
- **A reading long after the history** is the first thing a pilot sends. A plain sliding window would drop
  the whole history and stop training for two days. A window stretched over the gap is unbounded. Instead,
  gaps above three weeks shrink by whole local weeks. The season is then wrong until new data dominates.
- **Conflicts.** With last write wins, a retried old request undoes a newer one. The first load stays and
  the second is refused. The first error message quoted the stored load, which let a request read a reading
  back. The status code alone did so too: see [posted readings](posted-readings.md) for the present rule.

## Import

The Swiss households rewritten as a shuffled long table and as daily rows of kWh with shuffled time
columns, and the hourly buildings rewritten as one column per meter with decimal commas, day-first local
times and interval ends, all import to their original values, in 3.6 to 4.5 s each.

Exports label an interval that ends at a clock change by either the old or the new clock. The importer
tries both conventions per series and keeps the one that loses fewer readings.

## Figures at commit 07684d0f

A node averages a history file in one streaming pass and stores a checkpoint under `cache/` in its
data directory. It picks up new rows at a restart and every 30 s (`readings_poll_seconds` in
`node.toml`), parsing only what follows the checkpoint.
Each pass compares the SHA-256 of all bytes before the checkpoint, and a Parquet file's schema, and
parses the whole file again if either has changed. Steps to which later rows return are read again, which
takes a shuffled file a further pass for each 4 million rows. The cache holds raw step means: protect it like the readings.

Measured with `python benchmarks/runtime/large_history.py --format csv` (or `parquet`) on a real one-device
node, on a busy 32-core AMD EPYC virtual machine. Ranges cover three runs, one of them with `--evict`.

| 2 GB at one reading a second | CSV, 67 million rows | Parquet, 148 million rows |
|---|---|---|
| Cold start until it serves a cluster model | 17 to 22 s | 10 to 16 s |
| Peak resident memory, node and reader process together | 200 to 202 MB | 197 to 205 MB |
| Steady resident memory | 83 MB | 83 MB |
