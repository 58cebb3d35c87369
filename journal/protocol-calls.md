# The cost of an epoch in Python calls

**Problem.** The protocol cost more CPU time than training did: 190 µs per device and epoch, spread
evenly over more than 200 calls. One class answered all waves, and reached through the device for
everything.

`python benchmarks/protocol_calls.py` counts calls, generator steps included, for 10,000 devices in 7
clusters on one host. The counts are exact.

| State | Per device up to round 1 | Per device and later epoch |
|---|---|---|
| d512fb0 | 645 | 237 |
| A task object per wave, the pure consensus core, the sparse tree, and signatures and gossip on tree links | 381 | 170 |
| With the changes below | 277 | 99.6 |

| Change | Calls saved per epoch, from the counts by function |
|---|---|
| On stream links, all models of a hop travel in one message | 14 |
| Likewise all sums. Pipelining pays only where a link is slow | 11 |
| The port binds its queues with `partial`, and `send` no longer calls `multicast` | 13 |
| Tasks, rounds and durable states are `Struct`s, whose constructors are compiled | 9 |
| A commit and the notice of its saved versions share one write | 4 |
| No generator expression per device; fewer one-line helpers; no work check while a write is pending | About 20 |

**Rejected on paper.** One persistent handler per kind of wave would save no further call, and must reset
its state by hand. Columnar arrays were no faster than flat objects in a reduced model, because a batch
averages 15 messages.

**Left.** Separate layers cost 15 calls in the tree, 15 in the host, and 24 in the acceptor and its
replica. Smaller fleets need more per device, since validation is a fixed cost per cluster.
