# Exact member counts

**Problem.** A cluster trains when over half of its counted members answer. No record named the members,
so a device that had lost its disk joined again and was counted twice. With one of 5 nodes down and the
other disks replaced in turn, a cluster with 11 of 11 members connected stopped. Two undercounts were known
too: an old disk presumed its former cluster, and a new partition's counts were estimates.

## Blank and old disks

A blank device cannot tell which cluster counts it, and the silent devices hide any evidence from totals.
So somebody must store each device's cluster.

| Option | Result |
|---|---|
| Count by receipts (release 0.2.0) | Counts up to 28% too high with half of the restarts blank (simulated, 20,000 devices) |
| List each joiner until it votes as confirmed | 7% too high in that run. A restart is no join, but a blank disk still is |
| Presume that the signature's cluster counts the device | Not built: a disk that lost its readings makes a count too low |
| A table in the proposer's memory | Not built: replacing the proposer's own disk loses it |
| Record which devices fell silent together, and their counts | Not built: 6 kB per record at 400,000 devices (computed), and it fails if two nodes stop in one epoch |
| **A member table as a third part of the epoch** | Exact counts in `tests/simulator/test_member_table.py` |

The table reuses the transfer and storage of the roster. It is authoritative, which also settles two boots
that ask for different clusters. A blank device finds its label and does not ask, so it costs no list entry.
A label changes only after the device has voted in its new cluster: changing it with the grant would let a
cluster train while a moving member, cut off, still holds it.

The first roll call took the lowest unknown indexes, so a dead node there would have blocked all others. It
rotates now.

The stricter checker then found two more faults in the campaign:

- Radio seed 92: after a blackout between a survey and its record, every device joined again, and 8 silent
  devices kept a cluster of 5 at a count of 8. Up to 512 devices, the root receives every signature, so
  a checksum per device now lets it write the labels into the partition's own record. A larger fleet keeps
  that window until its roll call.
- Seed 2210: a new device needed one epoch to be confirmed and another to be admitted, so one lost vote took it
  past 3 rounds. Admitting it at once only while confirmed voters exceed three quarters was too strict.

**Cost.** Every node learns every device's cluster. On radio, 400,000 labels are up to 150 kB against 6 kB a
round, so fleets above 8,192 indexes keep the anonymous counts there. Filling that table slowly would not
help: each restarted device would fetch it whole, 1.9 kB per device and round on average (computed). Joiner
lists in such a fleet still cost up to 2 bytes per blank or new device.

## Estimates of a new partition

| Option | Result |
|---|---|
| One more wave, in which devices choose a cluster before the record is proposed | Exact. Not built: 2 more traversals than today's 9 before the first model |
| Count every device that is silent since the survey in every cluster | Safe. Not built: a few dead devices would stop a small cluster for good |
| **Count a supernode in every cluster within a multiple of its radius** | No message changes. It is measured, not proven |

`python benchmarks/survey_counts.py --devices 1500 8000 --reach 0 0.5 1 1.5 2`, 715 clusters of 90 fleets:

| Radii | Undercounted | Lowest bound over count | At most 5% over |
|---|---|---|---|
| 0 (before) | 7 | 0.70 | 712 |
| 0.5 | 0 | 1.00 | 705 |
| **1** | 0 | 1.00 | 698 |
| 1.5 | 0 | 1.00 | 624 |
| 2 | 0 | 1.00 | 457 |

The excess is stored as `joining_count`, so the first wave's bound removes it before any majority is tested.
