# Rounds and failover on many machines

**Problem.** At 3afdbbf on 1,000 machines with 400 devices each, a round took 2.1 s while the median core
was 80% idle, and a failover took 9 to 13 s. The tree was 32 machine hops high where 20 suffice, and grew with
each repair. A silent peer was noticed after 3 s. Each figure below is one run unless it says otherwise.

## Shorter waves

Simulated with `benchmarks.many_machines.simulate --seconds 3.5 --trials 0` (100 × 400 devices, kernels at full speed).
Each row adds one change.

| Design | Machine hops | Propose wave | Round, p50 |
|---|---|---|---|
| Before | 11 | 0.21 s | 0.72 s |
| A host sends its transit devices' frames before it handles its other devices | 11 | 0.15 s | 0.57 s |
| Nodes form a shortest-path tree; any border device is an entry | 10 | 0.13 s | 0.50 s |
| Only one device and its neighbors are entries | 7 | 0.11 s | 0.48 s |

## Keeping the tree short

Simulated, 100 × 50 devices, about 55 rounds at 10% churn:

| A device returns to its uplinks | Machine hops at the end | Census waves |
|---|---|---|
| Never | 9 | 6 |
| To the first one, if it has children | 12 | 9 |
| To the first one, if its subtree spans nodes | 7 | 5 |
| To any, if its parent is none of them (chosen) | 7 | 3 |

I expected that to suffice. On 100 real machines the root then changed 6 times in 43 rounds, with a p99 of 3.0 s.
After an election, one reversed path joins the root to most of the fleet, and each death on it caused another
election. Also, an orphan waited 0.1 s after its last refusal, which is as long as its former path holds the wave, and
with most of the fleet below it became a root although a sibling had a path. It now joins that sibling at once.
Simulations of this change alone were inconclusive.

The root now moves to the center. With a threshold of 3 hops it moved back and forth inside one node, 3 times
in 78 rounds at 0.3 to 0.5 s each, so the threshold is 8.

**No standby root was built.** The children of a dead root join the one with the lowest level, and on 100
machines detection dominates the time to a new quorum. Ranking devices by centrality alone, without regard to failure
domains, changed nothing in 3 simulated freezes of 400 × 80 devices. One of those left a tree of 33 machine hops
instead of 14, since a merge reverses paths.

## Late replies

With 400,000 devices on 100 machines, some collect waves took 3.5 to 4.2 s instead of 1. I blamed the residual
layer. A profile showed the root's node reopening waves instead: 5,000 devices return in each round, and each could
reopen the path to the root. Stream links now limit late replies as field links do. In one run afterwards, no collect wave
of a round exceeded 1.7 s, but two validation waves of five took about 2 s, for a reason that is still unknown.

## Detection

A fixed timeout of 1 s would fail on nodes that are idle between rounds and then compute. So it falls from 3 s to 1 s
only while frames arrive on time, and rises to 4 times a late peer's silence or the node's own lag.

| Load | False timeouts |
|---|---|
| 100 one-core machines with 400 or 4,000 devices, about 5 minutes in all | 0 |
| 5 × 4,000 devices on a machine with 2 runnable processes a core; delays remembered for 5 s | 3 in 8 minutes |
| The same; delays remembered for 27 s (chosen) | 3 in 5 minutes, so no gain is shown |

## The simulator against machines, at 3afdbbf

The `datacenter` profile with a peer timeout of 3 s. The run of 1,000 machines still had kernels at full speed.

| Figure | 100: measured | Simulated | 1,000: measured | Simulated |
|---|---|---|---|---|
| Round, p50 | 1.19 s | 0.99 s | 2.1 s | 1.44 s |
| After a freeze | 3.8, 4.2 s | 4.5 s | 10.9 to 13.3 s | 6.2 s |
| After a cut | 4.3, 3.6 s | 5.2 s | 9.3 s or more | 8.2 s |
| Time to model; simulated without start-up | 3.2 s | 1.7 s | 5.2 s | 3.1 s |

It is too optimistic for 1,000 machines. There, the new design without the limit on late replies had a first version after 1.5 s,
propose waves of 0.22 s instead of 0.55 s, rounds of 0.6 to 2.2 s, and a version 5.4 s after a freeze, of which 1.7 s were the election.
