# Trees and aggregators per cluster

**Problem.** One root summed, solved, validated and blended every cluster's model, and its relays carried
every cluster. [Static models](shared-tree.md) promised that a tree per cluster would lower the busiest
device's bytes by 40 to 53%, and the mean by 12 to 15%. They charged no request, handshake or repair.

Three designs now run in the real protocol. [Aggregation modes](../docs/concepts/rounds.md#aggregation-modes) describes them and
has the comparison at commit `b1d8b70`. Figures below are simulated on wisun-150 unless marked.

## Decision: the shared tree stays the default, on both kinds of links

`cluster-aggregators` against the shared tree:

| Figure | 8 clusters | 24 clusters |
|---|---|---|
| Time to model | Equal | Equal |
| Round | 12 to 26% longer | 23% longer |
| Mean bytes | 24 to 25% more | 30% more, which exceeds the budget of 10 kB |
| Updates included | 1 to 2.5 points fewer | 1 point fewer |
| Busiest device | 17% less; 8% less at 24,000 devices; 11% more on `bridges` | 32% less |
| Sessions per device | 4.3 to 4.7 instead of 2.2 | 5.9 instead of 2.3 |
| Clusters that one device solves | 1 instead of 8 | 1 instead of 24 |
| CPU on stream links (measured) | 42% more | Not run |

`cluster-parents` has about the same costs, and at 24 clusters under half of the gain, since all sums still
pass the root's children. Neither mode reaches 5 times the mean at 6,000 devices, and much of their better
ratio comes from a worse mean. The root's computation never was a bottleneck: 24 clusters take 40 ms, or 2 s
of 900 on a processor that is 50 times slower (computed).

Large sums did not change the result. With 24 clusters at horizon 96 on wisun-50 (2,000 devices, no churn, an
earlier commit with one backup), rounds took 201 to 376 s on the shared tree, 202 to 332 s with a parent per
cluster, and 216 to 716 s with aggregators, one of whose rounds repeated its collect wave.

**Why the static models were wrong.** Sums are only 11 of the busiest relay's 47 kB at 24,000 devices.
Aggregators remove 9 of them, and add back 4 for tasks, outcomes and the relay's own clusters. Votes (8 kB),
headers and acknowledgments (15 kB) and records stay on the shared tree. Each further link in use costs a
request, a reply in a packet of its own and two acknowledgments, which outweighs the shorter paths.

## Who chooses the parents

`python experiments/negotiated_parents.py [--scenario many-groups]`: 20,000 devices, static. The unit of
load is one model for one child.

| Design | Highest load, 8 clusters | 24 clusters | Height at 8 | Links per device at 8 |
|---|---|---|---|---|
| Shared tree | 34 | 96 | 49 | 2.0 |
| Negotiated: a parent refuses clusters above a limit | 35 to 37 | 102 to 104 | 54 to 58 | 2.1 to 2.3 |
| Planned by `init`, at commit `592c538` | 21 | 27 | 73 | 3.0 |

Negotiation needs no hints, and was written first. To form no cycle, a parent must have a lower level in the
shared tree. But the shared tree's relays have the lowest levels around them, so all sums return to them.
A flood from each aggregator was not built: it opens all 20 links, at 25 kB per device (computed).

In a static byte model at 24 clusters, 8 planned trees left the busiest device at 59 kB and 24 trees at 32 kB.
Moving children off the busiest relays gained 15%. A weaker penalty for load (16 instead of 10) made the trees
about 10% lower, with no clear effect on the busiest device.

## Failures and wrong guesses

| Symptom | Cause | Change |
|---|---|---|
| Collect waves of 20 to 50 s at 1,000 devices, against 4 to 12 s | A relay held its sum for a child that had moved away, and then declined in turn, so the holds added up | A shorter hold, only for a silent child; a return from a backup between waves: 8 to 17 s |
| 106 s to a model instead of 87 s (4,000 devices, 24 clusters) | In round 1, all sums went up to the proposer and down again to aggregators | The proposer solves what it already has |
| No gain at 24,000 devices: 46 to 49 kB | Wrong guess: that one backup is enough. At 6,000 devices, 6 relays had no parent in one round, and each sent a whole sum up the shared tree | Three backups left 1. With hubs in larger branches: 42 to 45 kB |
| An aggregator's ancestor sent 15 kB of models | An exchange fetched all 23 other models | At most 7, drawn anew each time: 9 kB. The effect on accuracy was not measured |
| Members fetched 0.64 kB of models in one round | Guess: the commit overtakes the push. Waiting for the push gave only 0.56 kB | Kept. The rest is undiagnosed |
| An update counted twice (campaign seed 1180, `cluster-parents`) | After a flush, a hub's own update completed its sum and sent the reply, before the task had noted the hand-over | The update leaves after the task's state has advanced |

## Not reached

- **A proposer that sees only hashes.** It solves and validates nothing in a steady round, but it relays and
  caches each chosen model. Catch-up, rollback and the fallback to the shared tree all expect models at the root.
- **2.5 times a normal round after an aggregator's death** holds at 6,000 devices, but in only 2 of 4 runs at
  1,500. The collect wave first waits 16 s for the orphans, although it must be repeated anyway.
- **Hints that follow the mesh.** Devices added after `init` have none, so a fleet tends back to the shared
  tree's loads as its devices are replaced.

## Figures at commit 07684d0f

Simulated on `wisun-150` with 5% churn an hour and one seed, with headers and handshakes:
`python benchmarks/radio/aggregation_modes.py --devices N --nodes 200 --intervals 3 --scenario SCENARIO --set
aggregation_mode=MODE`. Ranges are over rounds 4 to 6, or 4 and 5 at 24,000 devices. The last column is the
measured CPU time of the device that solves most, on a busy server.

| Fleet; time to model in all modes | Mode | Round, s | Updates | Mean kB | Busiest kB | Over the mean | Solve, ms |
|---|---|---|---|---|---|---|---|
| 6,000, `regional` (8 clusters); 56 s | `shared-tree` | 24 to 32 | 99.8% | 5.4 | 43 to 46 | 7.8 to 8.2 | 13 |
| | `cluster-parents` | 26 to 39 | 97.2% | 6.7 | 38 to 41 | 5.7 to 6.3 | 8 |
| | `cluster-aggregators` | 27 to 38 | 97.3% | 6.8 | 33 to 42 | 5.0 to 6.0 | 2 |
| 6,000, `many-groups` (24); 86 s | `shared-tree` | 36 to 42 | 99.9% | 8.2 | 96 to 104 | 12.0 to 12.5 | 33 |
| | `cluster-parents` | 39 to 49 | 98.2% | 10.5 | 81 to 94 | 7.9 to 8.7 | 40 |
| | `cluster-aggregators` | 42 to 59 | 98.8% | 10.6 | 60 to 84 | 5.8 to 7.7 | 4 |
| 6,000, `bridges` (8); 82 s | `shared-tree` | 34 to 35 | 100% | 5.5 | 40 to 44 | 7.2 to 7.9 | 8 |
| | `cluster-parents` | 34 to 41 | 98.9% | 6.7 | 43 to 45 | 6.4 to 6.7 | 12 |
| | `cluster-aggregators` | 37 to 42 | 98.9% | 6.8 | 44 to 47 | 6.6 to 6.9 | 3 |
| 24,000, `regional` (8); 102 s | `shared-tree` | 41 | 99.8% | 5.5 | 47 to 48 | 8.5 to 8.6 | 12 |
| | `cluster-aggregators` | 47 to 56 | 97.4% | 7.0 | 42 to 45 | 6.0 to 6.5 | 2 |

"Updates" is the lowest share of a round. With `--fault aggregator`, the round in which an aggregator dies
silently takes 1.8 to 1.9 times the previous one at 6,000 devices (seeds 1 to 3). At 1,500 devices, where
fixed timeouts weigh more, it takes 2.1 to 2.7 times (seeds 1 to 4, `--nodes 150`).

Measured on stream links, in three alternating runs on 4 of a busy machine's 32 cores:
`python benchmarks/time_to_model.py --devices 12000 --nodes 4 --rounds 10 --set aggregation_mode=MODE`.

| Mode | CPU per device-round, ms | Median round, s |
|---|---|---|
| `shared-tree` | 1.2 to 1.4 | 2.2 to 2.8 |
| `cluster-parents` | 1.6 to 1.9 | 4.5 to 5.0 |
| `cluster-aggregators` | 1.6 to 1.9 | 4.7 to 5.4 |

The two cluster modes have not run on more than 24,000 devices.
