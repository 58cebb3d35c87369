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

No standby root was built at first; [it came later](#a-standby-root-against-an-election). The children of a dead root join the one with the lowest level, and on 100
machines detection dominates the time to a new quorum. Ranking devices by centrality alone, without regard to failure
domains, changed nothing in 3 simulated freezes of 400 × 80 devices. One of those left a tree of 33 machine hops
instead of 14, since a merge reverses paths.

## A standby root against an election

**Problem.** On 1,000 machines the elected root [lost its tree again and again](many-machines.md#1000-machines-at-fe45812). The simulator
shows the same once a node is several hops wide, as with 144 × 250 devices, and not with 30 devices a node.

I had assumed that fragments merge by their census's search. Most merged earlier, wherever a restarted device happened to
touch two of them. That reversed a path from a random point to the root. Each device on such a path has only descendants
as neighbors, so any death on it split the tree, and reversals searched in the wrong direction.

Simulated at d6d3cd0 with `python -m experiments.failover_variants VARIANT --machines 144 --devices-per-machine 250 --seconds 6
--trials 3 --fault-seconds 4 --recovery-seconds 3 --seed SEED`. Cells have the median and the maximum, in seconds until every
cluster saves. The planned tree has 9 or 10 machine hops.

| Variant | Seeds | Freeze | Cut | After either ends | Machine hops in the fault | Round, p50 |
|---|---|---|---|---|---|---|
| `election`, with centering (the earlier design) | 1 to 4 | 2.11, 2.48 | 1.94, 2.78 | 0.74, 1.15 | 12, 18 | 0.51 |
| `default`: the standby and all rules below (chosen) | 1 to 4 | 1.85, 2.51 | 1.80, 2.63 | 0.68, 1.92 | 11, 19 | 0.46 |
| `default` | 1, 2 | 1.99, 2.51 | 1.87, 2.63 | 0.71, 1.49 | 11, 19 | 0.46 |
| `no-standby` | 1, 2 | 2.24, 3.49 | 1.88, 2.93 | 0.70, 1.09 | 13, 21 | 0.46 |
| `no-detours`: descendants do not search for an orphan | 1, 2 | 2.01, 2.30 | 1.94, 2.37 | 0.62, 2.01 | 14, 18 | 0.46 |
| `no-border-search`: a new root contacts no other node | 1, 2 | 1.71, 2.54 | 2.16, 2.59 | 0.51, 1.39 | 11, 15 | 0.46 |
| `moves-in-waves`: a reversed path returns before it replies | 1, 2 | 2.09, 2.24 | 1.81, 2.37 | 0.74, 1.16 | 11, 18 | 0.47 |
| `census-first`: a successor counts the voters before it collects | 1, 2 | 2.12, 2.47 | 1.92, 2.03 | 0.75, 0.91 | 11, 17 | 0.46 |
| `all-holds`: a wave waits for the orphans of 2 devices, not of 1/256 of the fleet | 1, 2 | 1.92, 2.38 | 1.87, 2.49 | 0.60, 1.39 | 10.5, 13 | 0.53 |

Detection takes 1 to 1.25 s of each figure, and the fault's phase moves it by 0.4 s. So the medians gain little, the maxima nothing, and the
border search shows no gain by itself. The shorter round comes from the fewer holds alone. Without detours, the same time held 91 epochs instead of 106. The rare bad cases are what the rules
remove. One freeze with the election took 3.76 s, and its root then lost most of the fleet 3 times; with the new rules it took 2.04 s. Its first
collect wave took 1.34 s, because each hop of the returning path held it, and 0.35 s once those moves waited for the reply.

The tree is not re-rooted under its old identifier. If the old root lived, two roots would number the waves of one tree. A new identifier costs one
beacon per device, and leaves all parents in place.

Later changes:

| Finding | Change | Result |
|---|---|---|
| At a node's corner, an orphan tried a detour and 4 reversals first. Provisioned ranks let small, distant fragments win | Three links down mean a lost node. An orphan's rank is its level | 16 paired freezes of 256 × 250: mean 2.13 to 1.92 s, 16.1 to 14.3 machine hops |
| On real nodes, an orphan with a majority preempted the running root's ballot, and then returned to it | It takes the next term | The case had cost a round; not measured by itself |
| A new root's certification of the previous head failed while the tree moved, and only field links retried it | All links retry | It had skipped a version after 2 of 3 moves of the root on real nodes |
| The root moved twice in 8 rounds inside one node, probably by centering | The center must be on another machine | No move in 101 rounds on 100 machines |
| The standby of two consecutive epochs both collected, and refused each other's ballot | The role ends with the next commit | |

## The standby lost its role in the search

**Problem.** With 400,000 devices on 32 real nodes, killing the root's node made a round of 8.5 to 15 s. In 4 of 6 runs the new root
began with a census of 2.8 to 3.6 s, although a standby starts with a collect wave.

**Cause.** The standby searched for a parent like any orphan. A neighbor with a lower level answers at once, even if its own path ends at the dead node,
so the standby joined another fragment. The fragments then merged one after another. Each merge floods a tree identifier, a border search and a census,
and a traced node handled all three about three times.

| Change | Result |
|---|---|
| A standby whose parent's node is lost becomes a root without a search | No census in 3 of 3 runs of 150,000 devices on 12 nodes |
| The root of any other fragment waits 10 repair times before its first census, since censuses had been 40% of the failover's CPU time | **Removed.** On 32 nodes of a contended host, the round took 7.4 to 13.8 s with it and 8.1 to 11.5 s without (four alternating runs). With hops of 20 ms, a simulated double fault took 2.5 s instead of 1.1 s |
| A device without a remote neighbor skips the border search's ranking | Not measured alone |

From the kill to the end of the first collect wave took 2.2 to 2.6 s in those runs, against 2.8 and 4.0 s in two earlier runs on 16 nodes (measured on a busy machine).
Not built: giving the standby a higher term, so that it absorbs fragments before they flood their own identifiers. A standby that is merely cut off would then dissolve a running tree.

## Double counts moved a central root

**Problem.** In `python -m experiments.deep_rejoin 1 20 0.15`, 197 of 11,180 restarts took 4 or 5 epochs, where [none had](rejoining.md). All fell into three
consecutive changes of the root. Each voids the markers, and repeats a record that confirms no device.

**Cause.** A wave that ends at a majority leaves moved subtrees in the counts of their former paths: the root measured 34,525 of 20,000 devices. One branch thus
exceeded two thirds, and the root moved 54 hops away from the center. Most of the fleet then hung on one path, and each orphan on it took over.
With 100,000 devices on 1,000 nodes, the root measured up to 153,578.

Simulated on that strip at 26106f47, with seeds 1 and 2:

| Option | Epochs | Changes of a running root | Restarts with 3 / over 3 epochs | Longest gap |
|---|---|---|---|---|
| A branch needs two thirds of the larger of the roster and the measured tree | 20 and 30 | At least 3, and 5 | 992 / 197 and 313 / 0 | 3.0 and 2.1 s |
| An orphan with a majority first reverses links | Stopped after 12 | The same first 3, each after 4 failed reversals | | |
| **A branch needs two thirds of the roster, plus the tree's excess over it** | 30 and 30 | 1 and 0 | 13 / 0 and 0 / 0 | 2.0 and 1.3 s |

`meshfl verify` passed in all four complete runs, since it exempts repeated records. A change of the root still costs a restarted device an epoch.

## The orphans wait for the standby

**Problem.** In one of three traced runs on 32 nodes, a kill of the root's node made a round of 13.1 s, with [every node busy](time-breakdown.md). A simulation of 32 nodes with 400 devices,
whose messages cost 15 times the usual time, reproduced it in 1 of 20 kills. The tree broke into about 5 fragments. Each flooded its identifier and a census, and then joined the standby's tree,
which was 3.5 of the failover's 11 messages per device. There were two causes of the long cases:

- A child changed its parent in the dead tree before it heard of the new one. Its former parent took that beacon for a path reversal, which needs no verification, and led the standby's tree back into the dead one.
- The message that names the standby followed a stale subtree count to a device without children, and ended there.

| Change | Seconds to the next version of all clusters (simulated, mean of 20 kills, against the old code on the same seeds) |
|---|---|
| A reversal is marked, and any other beacon of a child is verified | The long case fell from 14.7 to 7.7 s; the other 19 stayed within 0.2 s |
| The standby takes a later term | 6.0 against 6.2 s, in 16 kills, until the first version |
| Also, the other orphans of the root's node wait for its tree, for the time of a collect wave | 5.7 against 6.3 s. Without a standby, the wait was lost, and a kill took 7.5 to 9 s |
| Also, a device without a route returns the standby's message | 4.9 against 6.3 s |
| Also, each absorbed orphan starts a border search | 5.1 s. **Removed** |
| The wait is 0.1 ms per device of the node (chosen) | 5.4 against 5.9 s, on new seeds. A collect wave's time had cost 0.2 s on 256 small nodes, and this costs nothing on 144 |

**Real nodes show no gain in the median.** In five alternating runs of 400,000 devices on 32 nodes, that round took 5.0, 6.1, 7.1, 7.3 and 8.6 s at 3f08afe5, and 6.7, 6.9, 7.0, 7.4 and 12.3 s before.
The 12.3 s had another cause, two failed validation samples. The nodes computed less, and waited longer for the request: the standby's border search does not reach the far fragments.
The change stays for the two long cases. Its cost is that a failed link between the root's and the standby's nodes now replaces a running root, which takes about 0.1 s.

I first took failed propose waves in that simulation for a fault of the change. The scaled slices had exceeded the write timeout.

A test bounded the tree's growth after a freeze by 2 machine hops. The old code missed that on 4 of 12 seeds, and the new one on 4, among them the test's. Counting a hop between nodes three times
in the centering passed that assertion, failed another and left the mean unchanged, so it was dropped. The test now bounds the growth by the reversed path, and its median over 5 seeds by 2.

## The flood at epoch 10

The root flooded a new tree once the height had exceeded 1.5 times its first value for 8 epochs. The planned root took that value
before its first wave, when it knew no subtree. So every fleet replaced its planned tree at about epoch 10. That census took 1.2 s at 20,000 devices on 5 nodes
and 6.8 s at 400,000 on 32. With the value corrected the rule no longer fired, and it was removed.

## The stalled propose wave

**The device that was stuck on 1,000 machines was not identified.** About 100 simulated faults produced no such wave. Two defects made one
stuck device cost 7.4 s:

- Each relay above it holds up to a sixth of its subtree's votes for the next batch. Together they can hold the majority.
- A new root's first timeout was 5 s plus 20 traversals, or 37 s for a tree of 800 hops.

An unmeasured kind of wave now takes its timeout from the collect wave. A probe precedes the timeout by 2 s, and frees the votes. Tests
lose replies on purpose: the wave then ends within 1 s, or within 2 s if the reply stays lost.

## Validation retries

In 101 rounds on 100 machines, one sample failed three times before the wide wave, which added 0.4 s.
In simulations, such samples reach one or two members of the cluster. The quota probably follows the collect wave's member counts into a
subtree whose members have moved. See [the fix](bugs/small-validation-samples.md).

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

## The simulator against machines, later

| 400 devices a machine | Measured | Simulated | Difference |
|---|---|---|---|
| 100 machines, round p50, before the standby | 0.74 s | 0.60 s (7 rounds) | -19% |
| 1,000 machines, round p50 | 1.27 s, before the standby | 0.67 to 0.70 s, with it | Not comparable |
| 1,000 machines, after a freeze; a cut; either's end | | 2.3, 2.9 s; 2.2, 2.4 s; 0.4 to 1.3 s | |

The last row has two seeds of `simulate --machines 1000 --workers 8 --seconds 3 --fault-seconds 5 --recovery-seconds 3` at or after b2760e0. At d6d3cd0, a longer run
of seed 1 had taken over 5 s after the freeze, with an epoch that saved no version.

I expected the missing cost in the model's arithmetic, which the simulator does not charge. It is too small: 12 µs per merge and 0.9 ms per
candidate. At 50 µs a message instead of 30, the 100 machines take 0.70 s, but no measurement supports that value, so the profile is unchanged.
The simulator also lacks the longer rounds of the residual layer and the suspension of a resumed node. **The bound of 25% is not shown for 1,000 machines.**

## The far fragments join late

**Problem.** With 12,500 devices per node, the standby's first collect wave takes up to 3.3 s instead of 1.5 s, although the nodes compute no more than usual. In three simulated kills, the
last fragment joined after 1.1 to 2.1 s. Only the standby's own fragment searches its border, so the others wait for a restarted device to touch both trees, or for their timeout.

Simulated with `python -m experiments.scaled_nodes kill --rounds 2 --nodes 32 --scale 30 --seeds 11 12 13 14 15 16 17`, in seconds between two versions of all clusters:

| Variant | Median | Mean | Worst |
|---|---|---|---|
| The search descends one further node (kept) | 3.5 | 3.9 | 6.0 |
| It descends three | 3.7 | 3.9 | 5.9 |
| No search; each border device that joins a tree of a later term contacts another node | 3.9 | 4.0 | 4.6 |

In the worst case, the standby had a twelfth of the fleet, ended two collect waves without a quorum, and took a census. The last variant prevents that, but its first wave is 0.5 s longer
in most kills, probably because fragments merge far from their roots and reverse long paths. Neither was kept.
