# One radio log of 400,000 devices

**Problem.** No simulation of the user's whole network in one log had ever finished. The last one saved nothing in the 2,000 s after the root's death.

All figures are simulated: `regional` with a survey, `wisun-150-imperfect`, 5% restarts an hour, seed 41. The root dies as it proposes, at 4,484 s. A 60/40 cut lasts from 6,750 to 8,550 s, with the new root on the smaller side.

```sh
python -m benchmarks.radio_field --meshes regional --devices 400000 --seeds 1 --first-seed 41 --conditions restarts+surveyed+cut+root \
    --cut-share 0.4 --warm-up-minutes 15 --intervals 12 --workers 24 --trace trace    # 70 minutes on 16 cores, about 55 GB
python -m benchmarks.radio_field.breakdown trace
```

## Results

Each column is one run. The first was stopped 550 s after the root's death. The second saved 17 versions, passed `verify`, and no connected device was over 1 round behind.

| | Limit (computed) | Target | 48a5c687 | 2f93647a |
|---|---|---|---|---|
| Time to model | 299 s | 600 s, never over 900 | 808 s | **652 s, missed** |
| Round until 99% serve, median | 111 s | 222 s | 177 to 206 s in 4 rounds without a fault | 220 s of 14, faults included |
| The same, worst | | 450 s | | **528 s, missed**: the first round in the cut, which ended 724 s after the cut began |
| Next version after the root's death | | 450 s | None in 550 s | 271 s |
| kB per device and interval | | | | 11.3: 4.7 to 10.1 without a fault, 15.7 with the death, and 12, 33 and 18 around the cut |
| Busiest device over the mean | | | | 11 to 37 |

Later commits, such as the answer to an overtaken invitation and the shorter validation, have not run at this size.

## Where the time goes

At 2f93647a. A device has finished a wave when it has replied. Those times and the shares come from one device in 37, sampled every 2 s until 90% had finished. *Radio* is sending, receiving and interference.
Computing and disk are at most 0.1% in every row. The last device of a wave is its root, so the wave's length is that time. The limit counts the traversals of 192 hops, as in [the smaller runs](radio-time-breakdown.md).

| Phase | 50% / 90% / 99% / last, s | Radio, % | Waiting, % | Why the last were last |
|---|---|---|---|---|
| **Time to model: 652 s** | | | | |
| Join and survey | 21 / 31 / 61 / 146 | 2.1 | parent 56, others 38, children 3 | Each hop stores a summary of 3 to 5 kB whole |
| Choice | 27 / 39 / 55 / 101 | 1.4 | request 61, others 35, children 2 | The labels' way up, and repairs |
| Propose the partition | 128 / 156 / 174 / 203 | 19.4 | request 59, others 20, children 1 | The member table of 81 kB takes 50 s to leave the root, and a path is as slow as its busiest relay |
| Collect | 15 / 23 / 51 / 113 | 1.2 | request 57, others 39, children 3 | Sums climb at about 0.3 s per hop |
| Validation | 10 | 0.2 | request 100 | |
| Propose the models | 30 / 40 / 52; decided at 54 | 2.5 | request 64, others 31, children 2 | |
| Commit | 15 / 20 / 24 / 157 | 1.9 | request 95, children 3 | Devices that missed the proposal |
| **Regular round: 211 s** (the fifth) | | | | |
| Collect | 15 / 21 / 45 / 115 | 1.0 | request 60, others 36, children 3 | As above |
| Validation | 7 | 0.2 | request 100 | |
| Propose | 32 / 44 / 58; decided at 60 | 2.9 | request 63, others 32, children 2 | |
| Commit | 14 / 20 / 28 / 721 | 1.4 | request 96, children 3 | Not traced |
| **The root's death: 271 s** | | | | |
| Detection and election | 34 | | | The orphans' timeout grows with their height |
| Census | 73 | 0.6 | others 68, request 30, children 2 | Depth |
| Collect | 15 / 23 / 43 / 108 | 1.2 | request 57, others 39, children 3 | As above |
| Propose the accepted record again | 29 / 41 / 53; decided at 56 | 1.4 | request 62, others 34, children 2 | |
| **The cut: 724 s** | | | | |
| Detection and election | 85 | | | Not traced |
| Census | 150 | 0.4 | request 54, others 45, children 1 | The root is next to the cut, and many paths are reversed |
| Collect, twice | 175 and 174 | 0.4 | others 52, request 47, children 1 | A cluster lacked its majority, which a lost sum could have explained |
| Validation; propose | 8; 130 | 0.4 | request 55, others 44, children 1 | The quorum needs 202,001 of the side's 233,000 votes |

The causes of the survey and the sums come from traces of the critical path with 2,500 to 30,000 devices, which have the same times per hop.

## Each change by itself

A *line* has the depth of the full fleet, or half of it with 2.5 times the churn. Its member table is padded to 80 kB.

| Change | Case | Before | After |
|---|---|---|---|
| [Parts survive a change of parent](bugs/table-restarts-after-repair.md) | First proposal, line of 2,500, the 3 seeds of 6 with a late subtree | 179, 206, 203 s | 141, 127, 136 s |
| | The other 3 | 131, 124, 121 s | 123, 120, 121 s |
| The first proposal ends at its quorum | Time to model, line of 5,000, 5 seeds | 329, 345, 393, 309, 361 s | 322, 351, 336, 304, 359 s |
| Both | First proposal, 400,000 | 365 s | 203 s |
| [The largest orphan wins, and no stale list starts a search](bugs/late-orphan-restarts-election.md) | From the root's death to the end of the census, 400,000 | 394 s | 107 s |
| [Promises omit the root's record](bugs/table-in-every-promise.md) | The root's death in the first proposal, line of 1,500, 3 seeds | 1,102 to 1,179 s | 227 to 256 s |

The two rules of the election were not separated at full size. A first version added the size's term to the provisioned rank. But the root's own neighbors have ranks of over 1,000, since they share its failure domain, so a subtree
of 1,000 devices could still have won. In a run of that version, churn also stopped the new root during its collect wave, and the version came 490 s after the first death.

## In regions

At 9fe87d68, 400,000 devices in 32 regions of 12,500 had their first models after these times. Each is one run with seed 43, and passed `verify`. No regular round was simulated.

| | Target | Fastest / median / slowest region |
|---|---|---|
| `wisun-150-imperfect` without a survey | 400 s | 244 / 261 / 334 s |
| `wisun-50` with a survey | 900 s | 298 / 338 / 381 s |

## What failed

| Attempt | Result |
|---|---|
| A better code for the table | Its entropy within blocks is about 62 kB. LZMA gives 68 kB and another zlib strategy 75 kB, against 81 kB. That would gain at most 15 s (computed). Not built |
| A link with the shortest queue sends first | On the line of 5,000, times to model of 345, 351 and 333 s, against 322, 351 and 336 s |
| Low subtrees get their parts after the tall ones (`experiments/deferred_parts.patch`; heights 0, 2 and 5) | Half of the devices have the proposal up to 22 s earlier, but the last ones later. Time to model: 327 to 428 s, against 323 to 372 s |

## What stands in the way

- **Time to model, 52 s over the target.** Exact counts cost the choice wave, 101 s, and about 125 s of the first proposal, which took 77 s in a run without the table's bytes. Without those, 0.5.0 took 452 s.
  In that proposal, three quarters of the devices had voted after 141 s, and the root had their votes after 203 s. Smaller batches of votes might gain 20 s, and a survey that is forwarded in packets more. Neither was built.
- **The first round of a cut, 78 s over.** The repeated collect wave took 174 s, and could gain nothing: the census had just shown who was absent. `CollectRetry` compares a wave with the roster, and not with that census. Not changed.
  The later rounds of the cut took 208 and 332 s, and the first after the heal 423 s.
- **Rounds, twice the limit.** Devices wait for 97% of the time. 99% have replied to a collect wave after 45 s, and the sums then climb the longest paths for another 45 to 70 s.
- **The busiest device** sends 150 to 245 kB in an interval without a fault. That was not traced. A device that has missed a change of the member table gets all of it from one neighbor, which is the first suspect.
