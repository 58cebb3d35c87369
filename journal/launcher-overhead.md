# What `meshfl up` adds to the time to model

**Problem.** At 400,000 devices on 32 nodes, the launcher worked alone for over 6 s before the first node started.
The whole command has a target of 13 s, of which the time to model takes about 10.

The figures are measured at a load of 18 to 47, with the launcher stopped where it would start the nodes. Page faults
made single NumPy statements vary between 0.03 and 0.5 s. In three alternating runs, this part went from 6.2, 6.4 and 6.9 s
to 4.3, 5.6 and 4.5 s. The encoded specs of all devices have the same hash before and after.

## Kept

| Change | Gain by itself |
|---|---|
| Forked workers encode the specs | Node directories: 1.2 to 2.2 s, then 0.7 to 0.9 s |
| The graph comes from sorted 64-bit keys | 0.8 s, then 0.1 to 0.5 s |
| Hop counts from level bounds, instead of pointer jumping | Election ranks: 0.53 to 0.41 s (medians) |
| Large regions are bisected on threads | Moves 0.25 s off the main thread; the wall time fell by about 0.05 s |
| Cheaper unique and minimum steps for the uplinks | 0.60 to 0.56 s (medians), within the spread |
| A thread reads the topology while the launcher imports | 1.9 s (1.6 to 2.5), then 1.3 s (1.2 to 2.0); five alternating runs. Two earlier pairs were 0.5 s slower |
| Nodes import during provisioning | Moves 0.6 s of each node's CPU time before its start. It may slow the launcher on shared cores, which was not measured |
| Labels are read while the nodes start | Moves 0.3 to 0.5 s from the end of the run |
| The observer builds its index on first use | Moves 0.14 s behind the nodes' start |
| A sealing node skips interior devices; it exits without finalizing the interpreter | These steps took 0.12 and 0.2 s of a stop of 0.42 s, with 12,500 devices a node |

Preloaded nodes have their final command line, because orphans are found by it. A fork server would not give them one.
`benchmarks/time_to_model.py` does not preload, so its figure still includes the imports.

## Second design: nodes prepare while the launcher plans

After those changes, 6.7 s of the command still lay outside the time to model. For about 3 s of them, the launcher planned
the tree on one core, and 31 were idle. Readings and signatures take a node 2 to 2.8 s, and need only its device
identifiers, which are known before the tree. So a preloaded node now gets those first, and works until its start request.
It uses the result only if its directory has the same devices and settings.

Only recipes are prepared. Reading files need the node's cache directory, and `readings.parquet` keeps all cores busy anyway.
`benchmarks/time_to_model.py` still preloads nothing.

Measured on 4 cores of a machine at a load of 25 to 35, with 400,000 devices and 32 nodes, of which 4 are preloaded.
Seconds until the nodes would start, three alternating runs:

| Version | Seconds |
|---|---|
| No preparation (20e1398) | 7.0, 6.9, 7.9 |
| Preparation on all cores, with the other changes below | 7.4, 7.6, 8.6 |
| Preparation on all cores but one (kept) | 6.0, 6.2, 7.4 |

**Wrong guess: that the preparation is free.** With one more busy process than cores, the launcher got half a core, although
every node waited for it. A lower priority cannot be raised again without privileges, but an affinity can be restored.

| Other change | Gain by itself |
|---|---|
| The topology check connects every third link first, as the observer does | 0.35 to 0.15 s |
| The graph's weights are a broadcast view | 64 MB less to write; not timed |
| No garbage collection in forked workers | Not timed. Allocating tuples took 80% of `build_specs` |
| A stopping node skips seal holders that have exited, instead of waiting 0.5 s per attempt | From the last save to the end, 4 nodes, with all other changes: 1.8, 1.6, 0.9 and 1.6 s, then 1.5, 1.0, 1.0 and 1.0 |
| The summary counts pairs of label and cluster once, instead of three times | Not timed |

## The launcher as a 33rd process

While all nodes compute, the launcher's CPU time comes from one or two of them, and the survey waits for the slowest.
Replayed from the histories of 400,000 devices:

| Step | Before | After |
|---|---|---|
| Naming the devices | 0.43 s during the survey | 0.1 s then, and 0.2 s after the first decision |
| Reading the labels | 0.31 s during the survey | 0.24 s while the nodes stop |
| Commit entries, per epoch | 0.32 s | 0.09 s |
| Freeing the decoded `readings.parquet` (computed from 100,000 devices) | 1.3 s on one thread | The same on 33 threads |

## Left

Imports and reading take 1.5 s, the placement 2.5 s and the files 0.8 s. The placement's nine breadth-first searches depend on
each other, as do the 291 levels of the uplinks. Planning each region in its own process would change the tree.
