# Counts through restarts and generations, before the table is complete

**Problem.** While [the member table fills](paced-member-table.md), two events left a count too low, and a minority trained (simulated, 100 devices in clusters of 80 and 20).

- 5 devices restarted between the survey and its commit, with other signatures. They reported the small cluster, and took the counts of 5 of its 13 absent members. 12 of 25 trained.
- A generation counted only labeled survivors: 32 of 50 in one cluster. 8 of the other's 20 trained.

The simulator's rule `undercount` compared a count with its epoch's commits, so it missed both. It now includes absent members, and a generation's survivors.

**Rule.** A device claims that a cluster counts it only from a stored fact. Whatever no such fact establishes is counted as an upper bound.

## A restart

| Option | Result |
|---|---|
| Presume an unchanged signature (before) | Too low |
| Join again, without storage | Safe. After a blackout and 20 deaths, the counts were 95 and 45 instead of 75 and 25, so 25 connected members barely had their majority (simulated) |
| Store the cluster with the accepted record | Not built. It misses the survey wave itself, which is most of the interval |
| Store the signature in `DurableState` | Not built. A group commit shares equal states, and would get one per device |
| **A row per device, with its last 8 answers by wave** | Exact. It also ends the double count of a device that is down at epoch 1: 20 instead of 39 |

The answer to a wave is fixed when the request arrives, so that the row shares the promise's write. A signature that is computed later causes a write of its own. No vote waits for it,
since a missing row only raises a count. Small stream fleets always have a choice wave, and store nothing. The rows are never deleted.

An earlier repair raised a count to the answers plus the unconfirmed devices that report. It is removed: in `--defer-count --seed 571`, one boot of a device sent its sum and
the next one its label in the same wave, and a cluster of 13 counted 14.

## A generation

| Option | Result |
|---|---|
| A flag in the collect request | Removed earlier. It would not cover absent survivors or `recover` on the disks either |
| Keep the label `SELF_ASSIGNED` | Not built. A device would trust its disk, which may name a cluster of a superseded epoch |
| **Label the others `UNKNOWN`, and keep each cluster's unlabeled remainder, up to their number** | An upper bound, by the rule of an upgrade. It falls as they join |

`recover` on the disks first reads each survivor's cluster, so only blank or outdated disks leave a surplus. Joiners, which a generation used to drop, now get their new cluster's label.

## Limits

- A blank disk still counts twice. Its own cluster and that of a dead unlabeled device are indistinguishable, so an exact count needs a second holder of each label. That was not attempted.
- For the same reason, no lock excludes such a device. If its signature has changed, it can help a paused cluster to a majority of the raised count: 8 members and 5 blank disks of 25 (simulated).
- If two boots of a device answer one survey wave with different clusters, the first one's row is lost, and only its answer arrives, a count is one too low. No test reaches this.
- `recover` cannot see on a disk that an unlabeled member had no signature, so that member is not provisional afterwards.

**Tests.** `tests/simulator/test_unlabeled_generations.py`.

The stored answers were never released. [A choice wave in every fleet](first-choice-wave.md) has replaced them.
