# Why an election converges

**Problem.** Trees merge by priority: term, then rank, then identifier. That converges only if the priority in a beacon is true. It can be false in two ways, and each
caused repeated elections: [the root is dead](bugs/dead-root-wins-election.md), or [it has lost its term](bugs/roots-resign-to-each-other.md).

## The rule

1. A device returns to a tree, or leaves an election for a tree with a term, only after that tree's root has answered.
2. A root resigns only to a priority above every one that others can still act on for its own tree.

Suppose that each root of a cycle resigned to the next. By rule 2, the highest stated priority would rise strictly along the cycle, which is impossible. So the live root with the
highest priority stays. By rule 1, no dead tree displaces it, except for one whose root dies after its answer, which costs one more election.

Rule 2 rests on a time. A lost term holds until a wave has withdrawn it, and then for 12 hop times per square root of the roster: 70 s for 8,000 devices on radio. A slower reversal can
still make two roots resign. Rule 1 then limits the cost to one election. Safety depends on neither rule.

## Options for rule 2

| Option | Verdict |
|---|---|
| A tree keeps its term for good (not built) | It needs no time. But terms are not durable, and a standby that was merely cut off has the highest. Either minority would replace a running root at the heal |
| The term rises with each epoch (not built) | It solves that, but a takeover could no longer name a term above the running root's |
| A root verifies the other root itself, and refuses verifications meanwhile (not built) | It needs no time either. Each merge costs another round trip, and the paths have been reversed by then |
| **The root takes a lost term back for a limited time** | No message changes, and only a root that meets a worse tree acts differently |

## Results

`tests/mesh/test_election.py` runs 49 bare trees, with one message in ten delayed up to 10 hop times. With 1,500 seeds (simulated):

| Case | Before | After |
|---|---|---|
| The root dies: runs with a return to the dead tree | 367 | 0 |
| The root loses its term as the trees meet: runs with more than one resignation | 552 | 163 |
| The same: most resignations in a run | 16 | 2 |
| The same: runs without one tree after 40 s | 5 | 0 |

The 163 are loops that two crossing reversals close. The device that drops its parent is a root for a moment, and the running root stays.

With the `Tree` of release 0.5.0 on a random 100%, 50% and 10% of the devices, 78, 49 and 10 of 300 deaths had a return to the dead tree. All ended in one tree.

## The healed cut that waited 669 s

On `feeders` with 3,000 devices, the first version after the heal of a cut of 1,200 s came over 10 minutes later. It is no stall. A trace of that case at 26106f47 had these times since the cut (simulated):

| Time | Event |
|---|---|
| 524, 746 and 934 s | The majority saves. The last round gives all 8 clusters a version, so the next is due 900 s after its start |
| 1,200 s | The cut heals |
| 1,219 s | Enough wakes of the returning devices have reached the root |
| 1,836 s | The regular round saves |

A round of that fleet takes over 4% of the interval, so [the token bucket](../docs/concepts/mesh.md#pacing) allows no early one. No cluster waited longer than its interval. If a cluster had lacked a version, the root would have
repeated the round after a quarter of the interval, as it did twice during the cut. Nothing was changed.
