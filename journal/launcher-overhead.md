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

## Left

Imports and reading take 1.6 s, and the placement 1.6 to 2.6 s. Its nine breadth-first searches depend on each other, as do the
271 levels of the uplinks. Nodes could load their readings during those steps, but only with a second start protocol
in which they learn their devices before their specs.
