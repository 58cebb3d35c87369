# The time of a steady round

**Problem.** With 400,000 devices on 32 nodes and 5% churn, a round had a p50 of 7.3 s and a p99 of 17 s,
against a target of 4 s. Rounds also became slower with the history.

A round lasts from the first device's training until 99% serve its result. That is one epoch plus the spread of the
next collect request, about 1.3 s.

## Method

A SIGPROF handler in each node recorded the stack every 2 ms of CPU time, and the router logged each wave's messages
between nodes. Laid over the waves of the history, this gives a timeline per node. All runs were on a shared
machine, where the nodes got about 80% of their cores and equal work took up to twice as long on some nodes. Four
nodes with `training_sample_size=256` have the same load per node, but hid the marker requests below.

The profile must include the benchmark's forecast requests. They shorten the slices, which raised an epoch on 4 nodes from
2.9 to 3.7 s.

400,000 devices, seed 149, measured once each. The rows also contain that day's other changes to the tree.

| State | Rounds | Round p50; maximum | Epoch | Collect | Validation | Propose | CPU per node and epoch |
|---|---|---|---|---|---|---|---|
| Start | 30 | 7.1; 16.0 s | 6.0 s | 3.0 s | 0.67 s | 1.8 s | 3.4 s |
| Digests, marker budget, fewer commits, freed devices; no flood near epoch 10 | 22 | 6.2; 6.9 s | 4.6 s | 2.7 s | 0.22 s | 1.6 s | 2.9 s |
| Huge pages, smaller vote batches, shared requests | 16 | 5.4; 6.8 s | 4.2 s | 2.5 s | 0.20 s | 1.2 s | 2.6 s |
| The same with every device training | 8 | 8.1; 10.7 s | 6.3 s in the last 3 | 5.0 s | 0.14 s | 1.1 s | 4.2 s |

All changes together, with depth-first delivery and the order of writes: 50,000 devices on 4 nodes, 14 rounds, three
alternating runs each. These histories were not verified.

| Commit | Round p50 | Maximum |
|---|---|---|
| 20e1398 | 6.0, 6.2 and 6.1 s | 13.2, 10.5 and 8.3 s |
| bf38310 | 4.0, 3.9 and 4.1 s | 5.1, 5.0 and 5.8 s |

**Wrong guess: that a round is mostly waiting.** The protocol costs 160 µs per device and epoch on real nodes, not the
106 µs of a fresh simulated host. A node is busy for 60% of an epoch, and the rest is mostly the wait for the slowest
one. Requests normally reach every node within 0.25 s. Hosts on virtual clocks with equal speeds were 78% busy.

## Waiting

| Cause | Change | Gain by itself |
|---|---|---|
| Devices that restart between the collect wave and the proposal, about 1,000 a second, each sent a marker request to the root. Its node was busy for 0.67 s of a validation, since messages go before writes and scores | After its votes, a relay sends 8 requests per wave. The others leave with its next votes, unless a device is overdue | Validation 0.67 to 0.22 s per epoch; 2 timeouts in 30 rounds, then none in 46. Restart latency stayed at 1 / 2 / 2 on the simulated strip (2 seeds). On the 32 real nodes it was 1 / 2 / 2 in 70,711 restarts, and P1 to P4 held |
| Each relay held up to a sixth of its subtree's accept votes, so the majority came when the slowest node had almost finished | 36 batches on stream links | Not measured alone. With huge pages, propose 1.6 to 1.2 s |
| The certification's writes were announced after the root's node had handled all accept writes | The newest group commit is announced first, and replaces a device's older one | Certification 0.23 to 0.11 s per epoch, on 4 nodes |

One validation on 4 nodes timed out after 5.5 s while hardly any write completed on any node. That was probably the shared
disk, and was not reproduced.

## Memory latency

**Wrong guess in [protocol-calls.md](protocol-calls.md): that cache misses do not matter.** That test compared fleet sizes on a
machine whose level varies by 30%. `perf annotate` needs no hardware counters: in the interpreter loop, the two
instructions that load an attribute and count its reference take 16% of the samples with 100 devices, and 51% with 12,500.

Variants ran at the same time, epoch by epoch, on rotating cores: one host of 12,500 devices after 30% had
restarted. Two processes of one variant differ by up to 10%.

| Design | CPU time over that without it | Verdict |
|---|---|---|
| The heap collapsed to huge pages | 0.86, 0.88, 0.84, 0.89 | Kept. It takes 0.3 to 1 s once, in a thread after round 2. `malloc`'s own setting misses Python's arenas |
| Depth-first delivery, with a mailbox per device | 0.84 as a prototype; 0.86 and 0.95 in the product. On 2 real nodes 0.92 | Kept. The mailbox keeps each link in order, and an overloaded host returns to the order of arrival |
| The same, with each write's completion before further messages | 0.92 to 1.04 | Rejected: it needs a commit per 300 events |
| Each generation of messages sorted by target | 1.00 | Rejected |
| One `int` object per device index | 0.96 to 1.02 | Rejected: within the noise, and it slows the start |
| Touching a device's objects in one compiled loop first | 1.05 and 1.10 | Rejected |
| `PYTHONMALLOC=malloc` | 1.07 | Rejected |

`python -m experiments.host_locality` repeats this on the final code, where every device trains. Over depth-first
delivery on ordinary pages, the order of arrival takes 1.11, sorting 1.04, prefetching 1.02 and huge pages 0.88. With huge pages
on two of four real nodes, those spent 7 to 11% less in the request and write handlers; before the collapse, 3 to 11% less.

## Work outside the protocol

Milliseconds of CPU time per node and epoch, at 400,000 devices:

| Change | Before | After |
|---|---|---|
| A commit waits up to 50 ms while messages are queued, and does not read its witness rows again | 282 | 107 |
| With forecast requests, slices have 300 events instead of 100. The event loop and the host's own time | 542 | 390 |

The forecast p50 went from 15 to 18 ms, and the p99 stayed at 65 ms. Equal requests from several links now share one
object, and a relay frees a child's answer at once; neither was measured alone.

## Growth with the history

| Cause | Change | Result |
|---|---|---|
| Witnesses grow by 8 per epoch, and every relay above one sorted all digests again | A single part passes unchanged, and Python visits only the smaller parts | On 4 nodes: 92 ms per node near epoch 45; now 31 ms near epoch 50 and 48 ms near epoch 90 |
| A full garbage collection paused each node for up to 1.6 s, after 15 to 30 rounds. A stopped device's cycles and its timer of 900 s kept it alive | A stopped device's attributes are deleted | The pause moved to round 62 |
| The heap's limit was relative to its size before the bootstrap | It is taken after round 2 | No pause over 0.3 s in 100 rounds on 4 nodes |

**A round's cost still grows.** In 100 rounds on 4 nodes, an epoch took 2.7 s near epoch 13, 3.0 s near 47 and 3.6 s near 92.
Digests and restoration explain 90 ms per node of that. Every handler became about 30% slower while the scoring
kernel did not, which suggests that restarts fragment the heap. Side by side, a host with 30% restarted devices took
6 to 24% longer than a fresh one. In a shorter run, huge pages
still covered 80% of the heap. Keeping stopped devices alive, so that new ones are contiguous, gained nothing (1.03).

The tree hardly degrades: over 70 epochs on one host its height stayed between 46 and 54, and at 400,000 devices a wave
crossed between nodes about 200 times in each of the traced epochs. Routing validations to previous witnesses was not built: a path of
100 hops loses a relay in 70% of the rounds (computed).

## 100 rounds at full size

One run at 9ba00aa, seed 149, had a p50 of 6.19 s and a p99 of 15.9 s. P1 to P4 held, no wave timed out, the proposer never changed,
and all 800 versions were saved. The vCPUs ran for 10,454 s and waited 4,199 s for their host. That was probably in the first half: time to
model was 31.9 s, and rounds 51 to 100 had a median of 4.95 s and a maximum of 7.03 s. The forecast p99 was 352 ms.
An earlier run of nearly the same code, on a shared machine, had a p50 of 5.85 s, a p99 of 7.22 s and a forecast p99 of 65 ms. Both miss 4 s.

With every device training, 20 rounds at 6de16b4 on an idle machine had a p50 of 6.19 s and a p99 of 9.60 s. Round 3 took 10.2 s, which is
not diagnosed, and the others 5.5 to 7.2 s.

## Left

- The remaining profile is flat: 6,400 bytecode instructions and 140 calls per device and epoch. Protocol, training
  and the spread of the commit take about 4 s on the busiest node even without any wait, so the target needs a
  compiled protocol path or [one convergecast](one-convergecast.md) without its gaps.
- In the rounds of the residual layer, a small cluster's contributors add about 0.6 s on its few nodes.
- The collect wave ends about 0.3 s after the last node, mostly while large subtrees reopen it after a repair.
- The collection every 15 minutes still pauses a node of 12,500 devices for about 1.5 s.
- With every device training, updates alone take 1.5 s per node. [The kernel's designs](training-kernel.md) are separate.
