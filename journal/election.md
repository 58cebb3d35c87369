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

On simulated radio, 82 of 87 deaths in fleets of 8,000 devices met [the target](../docs/reference/benchmarks.md#simulated-radio). No run had more than 2 roots with over 5% of the fleet. The misses:

| Profile, seed | Next version; bound | Trace |
|---|---|---|
| `wisun-150-interference`, 8 | 77 s; 70 s | The winning root needed two censuses, and its tree had 48 hops instead of 32 |
| `wisun-150-imperfect`, 8 | 113 s; 97 s | Over half of the fleet left the new tree during its validation, and elected another root |
| `wisun-150-flapping`, 1 and 2 | 268 s; 203 s, and 472 s; 267 s | The tree grew from under 100 to over 110 hops. The census alone took 81 and 94 s, and seed 2 repeated its collect wave |
| `wisun-150-flapping`, 5 | 1,020 s; 259 s | One census stayed open for 511 s, despite its flushes, and the collect wave for 229 s. Eight validation samples followed. Why they stayed open is not traced |

The slow failover on flapping links is open, as `test_a_failover_on_flapping_links_takes_at_most_two_usual_rounds`. Not built: an orphan with a majority could skip the census, as on stream links.
On flapping links, subtrees count twice and such orphans also arise beside a running root, whose ballot they would preempt.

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
