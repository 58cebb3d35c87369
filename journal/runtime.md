# The node runtime

All figures are measured, on one 32-core virtual machine that other jobs kept at a load average of
20 to 40. Single runs unless a range is given, so differences under about 30% mean little.

## Forecast latency beside training

A node has one event loop, so a request waits for the slice in progress. The target is a p99 of
50 ms. Load: one node with 12,500 devices, rounds back to back, 50 forecasts a second as Poisson
arrivals on new connections, and a full device listing every 2 s. Each row adds to the one above.

| Change | p50 / p99, ms | Finding |
|---|---|---|
| Ten loop iterations between slices | 60 / 199 | A training batch took 77 ms, 1,000 messages up to 164 ms, a young collection up to 141 ms |
| Collect young generations after each long slice; serve I/O until idle, for at most 20 ms | 263 / 1,252 | The longest collection fell to 14 ms at the same total (0.68 s). The fixed budget was a wrong guess: after 100 ms slices, requests arrived faster than they were served |
| Shrink batches to 15 ms while forecasts are requested | 17 / 1,100 | The backlog remained in message phases |
| I/O budget as long as the slice was | 16 / 123 | |
| 100 messages a slice instead of 1,000 | 15 / 50 | |

On two such nodes, three runs each, p99 was 50 to 85 ms with 12 ms batches and 45 to 56 ms with
8 ms batches, the present value. At 14 requests a second it was 33 to 46 and 30 to 55 ms: noise
dominates. One forecast costs 5.4 ms, so at 50 a second requests also queue behind each other.

Small batches cost throughput: an update took 333 to 430 µs per device in batches of 32, 341 to 410
in 16, 369 to 455 in 8 and 403 to 576 in 4. So slices are short only for 10 s after a forecast. The
price is that the first request after a quiet period can wait for a full slice, 250 ms at worst.

## Two connections per pair of nodes

With one connection dialed by the lower node, the other node's `[peers]` entry is unused, and a
proxy there sees nothing. With either side dialing, a blocked entry is bypassed. So each node sends
on its own connection and a link needs both. This doubles the handshakes and rules out a peer
behind NAT. The alternatives were not built. Links came up 30 to 90 ms after the later node's start.

Silence is counted in timer ticks, not seconds, so a node that was itself paused reads its sockets
before it times out a peer. A stopped peer was detected after 3.1 s. Sixteen nodes with 12,500
devices in all, confined to 2 cores for 70 s, lost no link.

## Store

A batch is one `INSERT` into a view with a trigger, and the GIL switch interval is 0.2 ms, because
the writer thread must regain the GIL after each call into SQLite. A commit beside a busy loop takes
1.7 to 4.4 ms. The two measures were not timed separately.

Review found a way to lose an acknowledged reading: a commit reaches the log, the process is killed
before the fsync, the client repeats the post, SQLite finds the row unchanged and syncs nothing, and
power fails. Opening a store now syncs its log. Fuzzing found that aiohttp quotes the bytes of a
malformed request, readings included, in its 400 response; the node replaces that text. It also
found that a malformed model in a trial message ended the whole process.

Salvage reads rows by identifier, so one damaged leaf page costs only its rows, and rebuilds a
destroyed first page. A destroyed root page of the table still hides all rows; the original stays
on disk.

A node did not start on a full disk (measured on a full tmpfs). After a clean stop, SQLite must
create the log's shared-memory index before its first read, and failed with "disk I/O error"; after a
kill the old index file was still there, and it worked. The `unix-excl` VFS keeps the index on the heap
and opened the store in both cases. Its cost is that no other process can open a live store. A first
start also had to create `readings.sqlite`; its schema and owner now wait for the first successful
write. A reserve file that is deleted on demand was not tried, since another process can take the space.

## Strictness of the process tests

The tests use the `uniform` scenario, because 9 `regional` devices formed three clusters of 3, which
correctly stop when a member is absent. An independent review found that this keeps their assertions,
but left two cases without a test on real processes, now added: that stop itself, and a node loss that
pauses exactly the clusters without a majority, followed by the same, a corrupt or an empty disk. It
also found that sharing `wait_until` had raised the limit for a new version after a fault from 30 s to
240 s. It is 30 s again.

## Memory over many rounds

300 devices on 3 nodes ran 1,157 back-to-back epochs in 7 minutes with 5% churn (measured, one run, 2
cores). A node grew by 25 kB an epoch, which looked like a leak. `tracemalloc` pointed at cached
models, and resident memory stayed at 116 to 124 MB from epoch 900 on. The rate stayed near 80 epochs
per 30 s. What keeps growing per epoch: a node's store (12 kB), its history (95 kB), the unlimited
`/v1/versions` (263 ms at 9,248 versions), and the launcher (12 kB).

A later node of 12,500 devices, before the changes in `live-cycle.md`, held 407 to 414 MB. At 14
forecasts a second, its median latency was 15 ms and its p99 34 to 37 ms (two runs at a load average of
45; `benchmarks/runtime/node_runtime.py --rate 14 --nodes 1 --seconds 20`).

## Provisioning

`init` for 400,000 devices on 1,000 hosts took 30 s with 8 threads that each wrote and synced a
node's files, about 20 fsyncs a node; a single thread was no faster. Writing everything in one
thread and then syncing in 32 takes 13 to 15 s (24 s at a load average near 50). Reading the links
and placement are 5 s of that.

## Device changes

Changes are numbered and signed by the operator and flooded in order, outside the epoch log, because
a revocation must also work on a side without a quorum. Every node keeps every change, about 200
bytes each (computed). Renewed certificates are copied as files instead, since flooding one per node
would be quadratic.

## Switches for tests

`--fault-control`, `--churn` and `--replay` run the simulator's faults on real processes. They are
off by default because they disturb a fleet on purpose. The injected power loss drops queued and
delayed writes, but not the kernel's page cache; only a machine's real power loss tests that.

The first process tests expected new versions from 9 devices of several kinds with one of 3 nodes
down. Those devices formed clusters of exactly 3 members, which correctly cannot save a version with
one absent. The tests now use one kind of device, with the same assertions.

## Figures at commit 07684d0f

### Requests and training

While a node trains, sustained HTTP traffic gets a fifth of its time; otherwise it gets all of it. A
burst of 0.12 ms of request time per device (at least 0.25 s) is not throttled, and single requests
overtake listings for as long; after that they share the time. Sixteen forecast clients on one node slowed rounds by a factor of 1.2 to 1.3
(measured with `python benchmarks/runtime/forecast_flood.py`).

A node refuses the requests that exceed its share.

### Start and latency

On one 32-core virtual machine that other jobs kept at a load average of 25 to 40. Ranges cover
three runs. `B` stands for `python benchmarks/runtime/node_runtime.py`, whose nodes train back to back
while clients also post readings and list all devices.

| Figure | Value | Command |
|---|---|---|
| First response after exec, 12,500 devices | 1.2 to 1.4 s | `B` |
| Forecast p99 with 5 s per fsync (one run) | 16 ms | `B --devices-per-node 400 --nodes 3 --write-delay 5 --seconds 20` |
| `init`, 400,000 devices on 1,000 hosts | 13 to 15 s | `meshfl init FLEET --state STATE --hosts @FILE` |

Serving has the latency and memory of nodes with 12,500 devices,
and forecasting the memory of a one-device node.
