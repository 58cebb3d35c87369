# Storing posted readings

Figures are measured on a 32-core AMD EPYC virtual machine with other work running, one run each.
The last section has end-to-end figures.

## The problem

At commit d512fb0 a node stored one row per request, 128 bytes for a single reading, and loaded all
rows at each start. In memory it kept a device's newest 100,000 raw readings and closed the earlier
steps. After 29 hours of one reading a second, a backfill was thus acknowledged and ignored until the
next restart. A second load for a timestamp got status 409, which let a client search for the first.

The cause of the ignored backfill was that memory held the only usable form of the readings. Now the
disk holds it, and the window is a function of the history and the stored readings.

## Layout on disk

| Option | Bytes per 15-minute reading | Verdict |
|---|---|---|
| One row per request | 128, measured | Replaced |
| An append-only file of fixed records | 20 with a checksum, computed | Not built. One device's window is scattered over the file, so it needs a snapshot, and its own salvage |
| One row per device and day, rewritten at each post | About 5, computed | Not built. A bulk post would rewrite 12,500 pages, and a row of 1 Hz data has 350 kB |
| A journal row per request, compacted into chunks of up to 960 readings | 5.3, measured | Chosen |

Loads are not compressed, so that neither the size nor the duration of a write depends on them.
SQLite's default write-ahead log of 4 MB would have added 117 bytes per reading to a one-device node's
first year, so the log of this store is truncated at 128 kB.

Two things in the store had assumed that rows are never deleted or numerous. Salvage stopped at a row
identifier derived from the file size, and would have dropped nearly all chunks once journal rows had
used up the low identifiers. And verifying the whole file at each start takes time in proportion to the
years stored. Above 64 MB only the rows that are read are now verified.

## Updating the window

CPU time per reading, for one bulk post of 12,500 devices, without HTTP:

| Case | Time | Method |
|---|---|---|
| At d512fb0 | 240 µs | Sorts the raw readings and builds the window again |
| The next reading | 8 µs | In place, from a running sum |
| Its share of compaction | 2 µs | One chunk per device is rewritten every 32 readings |
| A late or repeated reading | 140 µs | Its step is summed again from the store |
| A start with a full window, per device | 1 ms | Seven chunks |

A floating-point sum depends on its order, so both paths add a step's loads in time order.
`tests/node/test_reading_writer.py` compares them bit for bit after random requests, failed writes and
restarts; 200 seeds passed.

The window shrank from 8,784 to 5,376 steps. Only the signature's fallback after an outage read more.

A wrong first design: a withdrawn reading stayed as a marker that still ended the window, so that
windows only moved forward and a history could be freed for good. But withdrawing a reading with a wrong
date then left the history moved forward by months, with forecasts for dates that no reading had. A
withdrawal now leaves no trace, and a freed history is read again in the rare case that it is needed.

## Corrections

The last load stays, and the response and the metric are the same whether or not it differs. A client
that can both post and read forecasts can still overwrite a reading until an earlier forecast
reappears. Rounding the forecast would not help, since that client can move it to a rounding boundary
with another reading. Only separate credentials prevent this.

Loopback, the default, had none. Measured on a real node, after forecasts had begun to round readings
to 8 bits: overwriting found 21.70391 kW to 0.2%, and a second reading in the same step then found it to
the last bit of its 32, in 52 guesses and 1 s. Any local user could do so, although the data directory
has mode 0700.

| Option | Result |
|---|---|
| Round each reading before its step is averaged | Not built: it leaves the 0.2%, which is exact for a meter of three digits |
| Noise that changes with every post | Not built: a client can withdraw all other readings, and average the noise of a forecast that is then the reading |
| The write token for every post | Not built: it breaks every documented `curl`, also for users who can read the readings from the disk |
| The write token for all users but root and the node's own | Chosen. The kernel names the owner of the client's socket |

`/proc/net/tcp` took 45 ms with 3,600 sockets on the machine, so the node asks `sock_diag` first. Both list
a closed socket under user 0, which a client could use to pass for root; its inode of 0 tells it apart.

## Conversion of format 1

1.3 million single posts of 2,000 devices took about 11 s, in three starts of which two were killed,
and went from 172 MB to 8.3 MB. Every reading was there afterward.

## Outlying dates

| Rule | Why not alone |
|---|---|
| A fixed range of years | Misses a mistyped year, and refuses data with anonymized dates |
| Nothing ahead of the clock | A sensor's clock can be in 1970, and stand-in data can lie in the future |
| Keep the longest run of readings | Drops a second measurement campaign, and the first readings after an outage. Keeps 20 days in 1970 over 8 correct ones |

`readings/outliers.py` combines the three. Step means are dense only within blocks of 341 days, since a
dense series from 1970 to 2090 takes 21 MB per device. The fleet's time range still comes from Parquet
statistics and CSV samples; only parts whose bounds could hide an outlier are scanned.

## Decoding `readings.parquet` once

With identifiers unrelated to position, every node has devices in nearly every row group. For 50,000
devices and 28 days, in CPU time:

| Change | Decoding | Each node of 12,500 devices |
|---|---|---|
| At d512fb0 | | 7.0 to 8.2 s, growing with the fleet |
| The launcher decodes once, into a file in memory | 11.5 s, shared by all cores | 0.8 s |
| Small row groups are joined before parsing | 8.2 s | 0.8 s |

With only 4 nodes on 4 cores, the first change gained nothing: startup took 6.4 s against 5.7 to 6.9 s.
The gain grows with the number of nodes. A temporary file on disk was rejected, because a killed
launcher would leave raw readings behind. A dense matrix was rejected, because it would need a second
implementation of averaging, outliers and coarse intervals; the workers instead pass on their partial means.

## Models on a one-device node

Every device kept each model that it had served or validated. Only a witness must keep a version, so
other models now share the life cycle of epoch records, which a snapshot deletes once no state refers to
them. Deleting by the announced list of witnesses would have been unsafe: a head is certified again
after a restart, and a device can learn the second list without ever seeing the first, which named it.
The device therefore marks a model before it answers as its witness.

On 12 one-device nodes, the rows of versions that a node did not witness fell from 26 MB a year (median,
scaled from 100 rounds) to none, together with the wave that names witnesses before they store a model.

## The live cycle

`python benchmarks/runtime/live_cycle.py --devices 37500 --nodes 3 --round-interval 25 --cycles 2 --stored-days 365`,
at a load average of 40 to 70 on 32 cores, so the wall times overstate those of an idle machine:

| Cycle | Readings | Round | Forecasts | CPU per device |
|---|---|---|---|---|
| The first, which fits every correction | 4.5 s | 7.8 s | 408 s | 30 ms, with the rounds that ran meanwhile |
| The next two | 0.3 s | 12 to 14 s | 10 s | 1.6 to 2.0 ms |

Single forecasts had a p99 of 2.5 s. Peak memory was 52 kB per device, against a target of 40. The buffer
by itself takes 22.6 kB. A window of 16-bit loads would save 11 kB, but changes the models' inputs and
was not built.

## Figures at commit 07684d0f

A node keeps every posted reading in `readings.sqlite`, with its timestamp to the microsecond and its
load as a 32-bit float. Memory holds only the window, with 16 significant bits per load, which is
within 0.004%. Measured on a real one-device node, on a busy 32-core AMD EPYC virtual machine,
one run each:

| `python benchmarks/runtime/node_storage.py` | Result |
|---|---|
| `posts`: a year of 15-minute readings, one request each | 6.9 bytes per reading with the write-ahead log, 5.4 without |
| `posts --jitter 1`: the same with random fractions of a second | 10.9 and 9.4 bytes |
| `start --days 30`: one stored reading a second | A forecast 1.4 s after the start, 82 MB resident |
| `start --days 365` | 1.6 s, 82 MB |
