# Counts from the first survey, and a member table that fills at a fixed rate

**Problem.** [A complete table after the first models](complete-member-table.md) had two defects.

- No count included a device until a collect wave had heard it. If most of a cluster was cut off before that, its minority trained. It took no cut either: on `streets`
  with 2,000 devices, lost answers left the first count at 1,301 (simulated).
- One round carried every label up the tree and down every link. With 400,000 devices, that was 130 kB and over 316 s on radio (simulated), and 88 kB on real nodes (measured).

## Who counts a silent device

Only a wave between the survey and epoch 1 gives exact counts. But a summary already determines them, unless a supernode straddles a boundary between clusters.

| Option | Result |
|---|---|
| A choice wave in every fleet | Exact. 145 instead of 107 s at 20,000 devices, and the labels precede the first model |
| Choices in the votes for epoch 1 | Not built. They are not in the record, so the root's death loses them, and a device may commit without its vote having arrived |
| Cantelli bounds from the spreads | Not built. At a margin of 3 radii, a tenth of every large cluster counts in each small one |
| Share the silent devices by each cluster's deficit against its estimate | Not built. An error between two large clusters dilutes the deficit of a small one that is cut off |
| **The survey's counts; a choice wave if they are ambiguous** | No new message, and no wave on the benchmark's fleets |

Counts are ambiguous if a supernode lies within its RMS radius of a boundary, or if their sum exceeds the surveyed voters by over 1/16. The second rule came from campaign seed 6,
where 84 devices outside the roster doubled every count. On imperfect links, repeated answers add 0.2 to 1.0% (4 runs of 2,000 devices).

The remainder of a count then behaves like the unlabeled devices of an upgrade. That deleted the bootstrapping state of an epoch, its planner, the self-assigned learners and the exemptions of
three checkers. Small stream fleets keep their choice wave. It costs them milliseconds, and leaves no device without a label.

## The table

| Option | Result |
|---|---|
| A smaller code | Not built: it takes 1.7 to 2.6 bits per device, and a constant factor would still grow with the fleet |
| One table epoch between two rounds | Not built: still 130 kB per device |
| Shards of the table on a few devices | Not built: the proposer needs a revoked device's label while a cut may hide its shard. It alone would also bound the download of a blank disk |
| **8,192 labels per epoch, in rotation, after the first models** | About 2 kB per round. A region of 12,500 devices takes 2 epochs, and 400,000 devices take 49, or 12 hours |

All labels come at once if they may end a cluster's pause, and before a generation starts. A repartition waits until no voter is unlabeled, since it would count such a device in its former cluster too.

## What failed first

| Guess | Evidence | Change |
|---|---|---|
| A device that has lost its cluster can presume that of its signature | Seeds 82, 208, 237, 300 and radio seed 510: blank or old disks after a drift made a count too low | It presumes only before the first models, which covers a blackout. Later it joins, and is counted twice until the fill ends |
| The device's last survey is the one that counted it | Seeds 2101, 2103 and 2121 with partial drift: a blank disk behind a cut entered a first survey of its own tree | The partition names its survey's wave |
| A device that misses a repartition can join again | 12 of 200 devices were counted twice while others stayed silent | It keeps its cluster if that continues |
| The checker can allow any surplus of the first count | Four of its tests failed, rightly | It allows 1/16 of the unlabeled devices |

## Limits

- Until a device has its label, its revocation or blank disk leaves a count one too high. A dead device keeps such a surplus, of at most one per cluster, until it is revoked.
- That surplus cannot be removed. If 20 blank disks ask for one cluster while 20 unlabeled devices are dead, either group may be the one that it counts. The record takes the higher count, which can only pause.
- The radius is a heuristic: [a reach of one radius](member-counts.md#an-upper-bound-instead-of-the-estimate) missed 2 devices with drifting signatures.
- One log of over 65,536 devices on field links uses ambiguous counts too. Each rises to the number of members that answer, so it is too low only by silent devices.
- A blank disk still downloads the whole table, and a repartition's choice wave sends every label up the tree.

**Tests.** `tests/simulator/test_first_partition.py`, `test_partition_counts.py`, `test_member_table.py`, and `fault_campaign.py --defer-count`, which fills 16 labels per epoch.

A device decides from the signed changes on its node whether a generation is pending. A flag in the collect request also covered survivors that lack the statement, and was removed:
its one byte changed the radio's draws, after which `recovers_from_a_long_radio_queue` saw one more link failure and `regains_its_majority` one more early round. Both tests
[depended on their seeds](bugs/seed-dependent-radio-tests.md).

Release 0.6.0 replaced this design with [a choice wave in every fleet](first-choice-wave.md).
