# The order in which a large host delivers messages

**Problem.** With 12,500 devices a node, a propose wave took 1.0 s on 4 nodes and 2.1 s on 32, for the same
CPU time per node. Hosts delivered in arrival order, so a wave spread as a ring, and nodes inside and outside
the ring were idle. Four nodes all touch the center, which hid this.

Wall times on a shared machine could not separate idle time from contention. So 32 real hosts ran on virtual
clocks, with 1,250 devices each and ten times a fixed cost per event (22 µs a message, 12 µs a write, 250 µs a
signature, 150 µs an update). Simulated, without startup:

| Order | Time to round 1 | Idle per node | First propose wave |
|---|---|---|---|
| Arrival | 13.9 s | 3.0 s | 2.0 s |
| Devices with a descendant on another node first | 11.5 s | 0.9 s | 1.2 s |
| The same, slices of 300 events instead of 1,000 | 11.4 s | 0.7 s | 1.1 s |

**Decision:** the second row. Shorter slices cost more system calls than the model charges.

An earlier attempt (`spanning-tree.md`) showed no gain in noisy wall times, and could reorder a link's
messages. Here the priority belongs to the receiver, and changes only while no message is deferred.

Rejected on paper: depth-first delivery reaches a node's last exit only when the node has finished, and a heap
by subtree height costs about 1 µs on every message. The other messages are [now delivered depth first](round-time.md#memory-latency).
