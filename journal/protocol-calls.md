# The cost of an epoch in Python calls

**Problem.** The protocol cost more CPU time than training did: 190 µs per device and epoch, spread
evenly over more than 200 calls. One class answered all waves, and reached through the device for
everything.

`python benchmarks/runtime/protocol_calls.py` counts calls, generator steps included, for 10,000 devices in 7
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

## CPU time instead of calls

Calls turned out to be a poor measure: 277 of them took over 500 µs. The figures below are the CPU time per
device up to round 1 of one host with 12,500 devices, which replays real signatures and updates. The variants
of a row shared one core at the same time, so they met the same contention. Between rows, the level varies by 30%.

| Change | Before | After |
|---|---|---|
| Only 256 members of a cluster exchange signatures and weigh their edges | 481 | 453 |
| Vote sets of up to 16 votes are lists, merged by concatenation (one vote: 4 bytes instead of 18) | 453 | 446 |
| On stream links, summaries are contracted from 160 supernodes instead of 71, and not deflated | 446 | 420 |
| Shared model sets, serve events and request encodings; fewer NumPy calls in the assignment | 465 | 439 |

The second row gains more in a large fleet, since a fifth of these 12,500 devices are still in the sample.
In the profile of a real node, a young collection after each slice took another 46 µs; the heap is now frozen
instead. `--churn` listed all devices for each departure (10 µs), and the start queried the store per device (9 µs).

**Wrong guess: cache misses.** A census costs 1,900 bytecode instructions per device, and 14 to 16 ns per
instruction for 20, 100, 600 and 12,500 devices alike. Nothing that addresses memory or the interpreter helped:

| Design | Plain | With it |
|---|---|---|
| `malloc` on transparent huge pages | 555 | 532 (concurrent, on another core); on real nodes, 2 s more system time |
| Batches of 256 devices instead of 40 | 555 | 518 (likewise); a forecast would wait six times as long |
| Debian's Python 3.11, built with profile-guided optimization | 555 | 497 (likewise) |
| 16 modules of the tree, waves, replica, rounds and host, compiled by mypyc in 93 s | 588 | 612 |

The mypyc build leaves out the tasks and the acceptor, which define msgspec structs. Compiled code reads the
fields of messages through the generic attribute lookup, which probably cancels its gain.

**Left.** No function has over 6% of the time. The reduced model's 25 µs per epoch has no repair, receipts,
history or byte counts; the product's epoch takes 150 to 170 µs. Starting with a collect wave instead of a
census would save 30 µs (computed), and cost 90 µs whenever a node starts late.
