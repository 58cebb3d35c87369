# The operator's commands at 400,000 nodes

Times are measured on a shared machine with a load average of 30 to 60, by the steps of
`benchmarks/command_times.py`.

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

## Changes

Each command reads and rewrites a registry of 630 MB. Enrolling 4,000 devices took 46 s, adding a
link 45 s, revoking 4,000 devices 48 s and replacing one 35 s. Without garbage collections, the steps
of a link's addition took 19 s, of which 5 s built Path objects; both costs were then removed.

One change per device repeats 21 addresses and index ranges, about 1.2 kB. A batch names each address
once and each link once, about 140 bytes per device (both computed). Every new node directory carries
all changes, which is quadratic for a batch, so they share one immutable file by hard links. Each node
still holds every change in memory: growing from one district to 400,000 devices would need more than
a sensor's 100 MB, and is not solved.

## Restarts

One node at a time waits up to a round interval per node. Batches are now drawn in a fixed random
order, cut to the quorums' margins, and then thinned until the rest of the mesh is connected.

The first thinning dropped every batch node next to a separated component. When two bridges cut off a
district, that dropped all of the district's nodes: 3,000 devices on 750 nodes of the `bridges`
scenario took 34 batches. Now only nodes that connect two components are dropped.

| Run | Result |
|---|---|
| Plan for 404,000 one-device nodes | 11 batches in 23 s; 2 devices have no second route |
| `benchmarks/batched_restart.py --devices 1000` (simulated, `wisun-150`) | 10 batches in 1.0 h; at most 1,005 s between a cluster's rounds |
| 400,000 devices at two round intervals per batch (computed) | 5.5 h |
