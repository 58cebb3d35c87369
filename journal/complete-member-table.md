# A complete member table, and first models without a choice wave

**Problem.** Above 8,192 devices on radio, devices chose their clusters anonymously, and the [member table](member-counts.md) filled by 1,024 labels
per epoch: 4 days at 400,000 devices. Meanwhile a blank disk or a restart could raise a count, which stalled 7 of 1,000 fault schedules. The
choice waves also took 27% of the time to a first model.

## Options

A device that has chosen a cluster, and dies before anybody hears it, is either in no count or in all of them. In all of them, it
[pauses small clusters](bugs/death-in-partition-epoch.md). So without a choice wave, a device cannot be a member until a record names it.

Simulated time to model on `regional` with 20,000 devices, `restarts+surveyed`, seed 1, one run each. The rows after the first are
commit 388234b3 plus that change; its first wave is 2 s shorter than that of b5206e69.

| Option | Model | Result |
|---|---|---|
| Anonymous choices, and a table that fills (b5206e69) | 130 s | The problem above |
| A choice wave that names every device | 145 s | The least code. The table delays the first model, by about 100 s at 400,000 devices (see below) |
| Anonymous counts in the first collect wave, and no table on radio | | Not built. It has the waves of the next row, and keeps the stalls and the double count for good |
| **Self-assigned devices, counted by a collect wave; the table follows the first models** | **107 s** | Built. Round 2 takes 55 s instead of 53 s |
| The same, with the first proposal closed at its quorum | 106 s | Not kept: no gain at this size |

With 60,000 devices, the time fell from 200 to 173 s. On real nodes, 40,000 devices on 4 busy cores took 5.8 to 6.0 s from the survey's end to
the first versions, and 6.4 to 7.1 s with the patch (measured, 3 alternating runs). The survey itself varied by more than that.

Repartitions keep their choice wave. They delay no first model, and the choices decide the identifiers and respect the locks.

**Deleted.** Anonymous choices, roll calls, reports of leaving, the two upper bounds, partition identifiers, carried devices and the devices' memory of
their choices. `membership/` lost about 200 lines, net of the 65 of the first count.

## What it costs

- A cut before the first count leaves the cluster to its connected devices, even if they are its minority. The same was true before the choice wave,
  which ended one epoch earlier, or two above 8,192 devices. The fleet's quorum still prevents a fork.
  With 17 of 23 devices stopped at the commit of epoch 1, b5206e69 paused their cluster, and without the wave the other 6 train it (simulated).
  So fleets of up to 8,192 devices on stream links keep the wave, which is cheap there.
- Two other remedies were not built. Choices in the votes for epoch 1 would be incomplete, since a propose wave ends at its quorum. Keeping the estimate while
  devices are silent would pause connected majorities: with 2,000 devices and 30% of the signatures between groups, it was 30 for a cluster of 21, and 4 for one of 8.
- The table crosses every link once: 2.8 kB at 12,500 devices and 12.6 kB at 60,000, or about 84 kB at 400,000 (computed). At 60,000, that round took
  102 s instead of about 65 s. A mean over the first rounds now includes these bytes.
- After an upgrade from 0.3.0 in the very epoch of a repartition, devices that missed its survey keep a count high while they stay silent.
  A proposer used to exclude some of them, as long as it ran. For a first partition, they are excluded for good.

## Three things that the first version got wrong

**The choice wave had also delivered markers.** On `feeders` with 20,000 devices and no survey, epoch 1 confirmed 37% of the devices instead of 88%,
and the next epoch had no versions. Relays defer requests until their votes leave, so the replies travel last, when a broken path has no
time for a repeat. On field links, a request for over 100 devices now leaves at once.

| `feeders`, 20,000 devices, no survey | Confirmed by epoch 1 | 97% serve |
|---|---|---|
| b5206e69 | 88% | 807 s |
| No choice wave | 37% | No version after 1,016 s |
| **And large requests are not deferred** | 97% | 517 s |

**A subtree that missed the table stored it whole at each hop.** Only the root cut a proposal into packets, and a fetched epoch was never cut.
With the table padded to 83 kB, on `feeders` with 8,500 devices, the proposal takes 120 s instead of 19 s. The next collect wave then took 227 s, and now
takes 87 s, since relays forward both packet by packet.

**Campaign seed 5370 failed again.** With the new timing, four new devices reconnected 2 ms after a proposal had left, which a
[repeated collect wave](bugs/late-join-retry.md) cannot cover. The epoch before had heard them, but could not admit them to the roster. It now lists
them as learners, so they serve at once. The fault injector's `after_recovery` had taken a serving device for a voter, and now reads the roster.

**Tests.** `tests/simulator/test_partition_counts.py`, `tests/simulator/test_member_table.py` and `fault_campaign.py --defer-count`.

## At 400,000 devices

**Imperfect radio, surveyed, one log** (simulated at 52f4e225, one run). The first versions were saved at 422 s, and the time to model was 452 s. Release 0.4.0 took 3,060 s without a
survey: 34 minutes to its first epoch, of which 19 were repeated choice waves. The second round, with the table, had not ended at 738 s, when the run was stopped; its figures were read
from the running process. **The table costs more than the 100 to 200 s that were expected.** It also slows the simulator: about 110 packets per device, at a third of real time on 16
contended workers, and 67 GB. Each simulated device joins and decodes its own copy, and 19% of a worker's samples deflate parts that are already deflated.

**Real nodes** (measured, 32 nodes, seed 313, 8 rounds, three alternating runs each). These include the other changes between the two commits, such as live accuracy and peaks.

| | b5206e69 | c1fa37ba |
|---|---|---|
| First versions saved | 15.7, 13.4, 13.8 s | 12.4, 12.4, 12.4 s |
| Time to model | 17.3, 14.7, 15.2 s | 14.7, 14.6, 14.6 s |
| Round, p50 | 5.1, 4.3, 4.3 s | 4.9, 4.8, 4.8 s |
| Round with a kill | 9.4, 9.0, 9.7 s | 10.6, 10.5, 11.0 s |
| CPU per device and round | 231, 221, 221 µs | 251, 259, 242 µs |
| Bytes per device and round | 19.2, 21.7, 23.2 kB | 17.1, 16.9, 17.0 kB |

The choice wave's 1.4 s are gone, but over half of that is lost again: serving follows the commit by 2.2 s instead of 1.4 s. The commit notice probably competes with the next collect
wave, which now counts the members. The higher CPU time per round is not traced. In the round with the kill, the first collect wave is lost, and a census of 2 to 3 s precedes the second.
