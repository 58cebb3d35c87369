# A choice wave before every first partition

**Problem.** Release 0.5.0 [took the first counts from the survey's summary](paced-member-table.md), and labeled 8,192 devices per epoch afterwards. For up to 12 hours,
a count was thus a number without names. That gave [minorities that trained, and complete clusters that paused](bugs/first-count-without-names.md).

**Rule.** A cluster's count is the size of a set in the record.

| Option | Result |
|---|---|
| [Store each device's answer to the survey](counts-without-labels.md) | Built before, and removed. It repaired restarts, but neither blank disks nor the two estimates: the radius of a supernode, and ambiguous counts in a radio log of over 65,536 devices |
| A second holder of each unreported label | Not built. It needs the labels to travel, which is the cost that it should avoid |
| **A choice wave before epoch 1, as for every repartition** | Exact. It deletes the first count, the paced labels, the stored answers and the wave's identifier in the partition |

A device that misses the choice wave is no member, and joins like a new one. So it cannot make a count too low.

## Cost

Time to model on `wisun-150-imperfect`, simulated once each with `python -m benchmarks.radio_field --meshes regional --devices N --seeds 1 --first-seed 41 --conditions restarts+surveyed --intervals 0 --warm-up-minutes 6`:

| Devices in one log | Before | With the wave |
|---|---|---|
| 2,000 | 54 s | 61 s |
| 12,500 | 91 s | 112 s |

An [earlier prototype](complete-member-table.md) took 145 instead of 107 s with 20,000. Later rounds no longer carry labels, and fleets of up to 8,192 devices on stream links always had the wave.

## Fleets with an incomplete table

The labels `SELF_ASSIGNED` and `UNKNOWN` stay readable, and each count keeps its unlabeled remainder, also through a generation. An upgraded device reports the cluster on its
disk with its first vote. Nothing paces those reports: a rolling upgrade does so by itself, and after a stop of the fleet they take one long round, which ends the exposure at once.
A repartition waits while a voter is unlabeled. An unlabeled device that lost its disk or was revoked before its report stays counted while any other unlabeled one is absent, since
no disk has its cluster any more.

If a proposer of release 0.5.0 makes the first partition of a mixed new fleet, the upgraded devices join instead of reporting. They count twice until all labels are known.
