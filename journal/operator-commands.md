# The operator's commands at 400,000 nodes

Times are measured on a shared machine with a load average of 30 to 60, by the steps of
`benchmarks/runtime/command_times.py`.

## init

It took 129 s for 20,000 one-device nodes. In a profile, 37% was `fsync`, 23% SQLite's files, 13%
certificates and 5% TOML.

| Change | Effect |
|---|---|
| One `sync` instead of nine `fsync` calls per node | Removes the 37% |
| Each store is built in memory and written as one file | 2.3 ms to 1.1 ms per node, profiled |
| Worker processes, fed while the parent builds the registry | With the two above, 400,000 nodes took 337 s on three workers and 869 s of CPU, on tmpfs |
| One in-memory database per worker, rolled back after each node | Removes 0.65 ms per node, profiled |

The rest is flat: certificates 30%, files 20%, TOML 13%. The output is 18 GB in 3.6 million inodes.
Hard links for `ca.crt` would save a ninth, but editing one node's copy would then change all.

On 32 workers and ext4, 75,000 nodes took 25 s and 164 s of CPU at a load of 14, which extrapolates to
about 130 s for 400,000. Without its workers, the parent needs 33 s for 400,000, of which 15 s overlap
with them. The final `sync` took 7 of the 25 s, so a thread called `sync` continuously meanwhile. That
run took 44 s at a load of 27 to 38, a comparison timed out, and the change was withdrawn as unproven.

20,000 nodes on three workers take 11 to 28 s, and 23 to 64 s of CPU (five runs at a load of 18 to 45). Encoding the
specs in forked workers applies only from 100,000 devices. In a profile, a node costs a worker 1.2 ms, half of it in the
file system, and the parent about 0.1 ms. For 400,000 nodes on 32 cores that is 15 s and 40 s (computed), plus
what the file system needs for 18 GB. The runs above suggest that this last part decides.

`benchmarks/runtime/command_times.py init --devices 50000` took 34 s and 93 s of CPU on 4 cores, at a load of 22 (one run).

## audit and collect

Two rounds on three nodes, one run each. CPU seconds, with one worker:

| Devices | Searched | `audit` | History | `collect` |
|---|---|---|---|---|
| 2,000 | 31 MB | 9.6 | 0.12 MB | 0.58 |
| 8,000 | 129 MB | 22.8 | 0.61 MB | 0.64 |
| 32,000 | 645 MB | 62.7 | 2.2 MB | 0.83 |

Neither grows faster than its input.

## Changes

Each command reads and rewrites a registry of 630 MB. Enrolling 4,000 devices took 46 s, adding a
link 45 s, revoking 4,000 devices 48 s and replacing one 35 s. Without garbage collections, the steps
of a link's addition took 19 s, of which 5 s built Path objects; both costs were then removed.

One change per device repeats 21 addresses and index ranges, about 1.2 kB. A batch names each address
once and each link once, about 140 bytes per device (both computed). Every new node directory carries
all changes, which is quadratic for a batch, so they share one immutable file by hard links.

Resident memory of a one-device node, 87 MB at first, after 400,000 enrollments in batches of 40,000
(`benchmarks/runtime/change_memory.py`):

| Version | After receiving them | After a restart |
|---|---|---|
| Every change, and a list per enrolled node, in memory | 314 MB | 284 MB; start in 5.5 s |
| Changes read from the store; owners in two arrays; specs decoded one at a time | 159 MB | 117 MB; 2.1 s |
| The same, and `malloc_trim` after large changes | 121 MB | 94 MB |

Batches of 4,000 gave 101 and 93 MB without the last step.

## Restarts

One node at a time waits up to a round interval per node. Batches are now drawn in a fixed random
order, cut to the quorums' margins, and then thinned until the rest of the mesh is connected.

The first thinning dropped every batch node next to a separated component. When two bridges cut off a
district, that dropped all of the district's nodes: 3,000 devices on 750 nodes of the `bridges`
scenario took 34 batches. Now only nodes that connect two components are dropped.

| Run | Result |
|---|---|
| Plan for 404,000 one-device nodes | 11 batches in 23 s; 2 devices have no second route |
| `benchmarks/radio/batched_restart.py --devices 1000 --sealed` (simulated, `wisun-150`) | 10 batches in 1.0 h; at most 1,005 s between a cluster's rounds |
| `--devices 3125 --concurrency 2`, the ratio of 400,000 to 256; 7 clusters; no seals | 11 batches in 7.0 h; at most 914 s |
| The same, repeated with markers and the member table | 11 batches in 7.2 h; at most 907 s |
| `--devices 12500 --concurrency 8`, the same ratio | 10 batches in 7.5 h; at most 907 s |
| 400,000 devices: 26 minutes of restarts and up to 18 of waiting per batch (computed) | 7 to 8.5 h |

The simulation costs 0.1 s of CPU per device, so 400,000 would take 11 core-hours. It was not run.

## Figures at commit 07684d0f

```sh
python deploy/rolling_restart.py --state state -- ssh {host} sudo systemctl restart meshfl-node
```

The script runs the command once per node, with `{host}` and `{name}` replaced, up to `--concurrency`
(256) at once. A batch has at most a tenth of the devices, takes at most half of the members that any
quorum can spare, and leaves the mesh connected. A node that exceeds these limits by itself is restarted
alone. If a quorum needs it, as in a cluster of 3, the script says so, and that training pauses until it is back.

Before each batch it waits until every node's `/readyz` returns 200, and each has a quorum and the newest
epoch. So it needs reachable APIs
(`init --remote-api`) and `operator/registry.msgpack`. It stops at a failed command, or after
`--timeout`. `--skip NAME` ignores a node that is known to be down.

With rounds of 15 minutes and 10 s per node, 12,500 devices on `wisun-150` restart in 10 batches and
7.5 hours, and no cluster misses a round (simulated;
`python benchmarks/radio/batched_restart.py --devices 12500 --concurrency 8`). 400,000 devices at the default
concurrency have batches of the same share and pace, so they take about 7 to 8.5 hours (computed, not simulated).

Do not gate restarts on `/healthz`: the next node may hold the
seal that the last one needs to regain its votes.
