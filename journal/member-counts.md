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
round, so at first, fleets above 8,192 indexes kept the anonymous counts there.

## Large fleets on radio

Without a table, 15 of 1,000 schedules stalled. Seeds 214, 591 and 761 looked different, since a majority of the
recorded count had voted. But the message quotes only the last skipped epoch, and a version needs a majority of the
previous count too. In 761, blank disks had raised the count of 5 members to 9. All three had lost disks, and pass
with a table.

The cluster of a blank or revoked device must be stored away from that device, and a cut may hide any
holder. So the choice is who holds the labels, and how fast they travel.

| Option | Result |
|---|---|
| Anonymous bounds and joiner lists | 15 of 1,000 stall. The error has no limit in time: a dead device keeps it |
| A recount when a cluster stalls | Not built: the silent devices are the ones that would have to answer |
| Only the root, or a few devices, hold the table | Not built: a cut or a restart of the root loses it just when it is needed. Rebuilding it takes 130 kB through the root's links |
| Neighbors remember a device's label | Not built: no delay, but it fails for adjacent blank disks, and a stale label makes a count too low |
| Counts per block of indexes | Not built: a few silent devices in each block leave the same error |
| **The table in every epoch, filled by 1,024 labels per epoch** | Exact for each device from its report on |

The slow fill had been rejected because each restarted device would fetch the whole table. That was wrong: a
restarted device fetches a delta. Only a blank or new one fetches 129 kB, once, while listing it as a joiner costs
400,000 devices up to 2 bytes each.

Two things had to change. The table was encoded as a deflated XOR with its base, whose size grows with the
table. It is now the runs of changed indexes and their labels. Bytes for 400,000 devices in 5 equal clusters:

| Change | XOR | Runs |
|---|---|---|
| 1,024 labels filled | 869 | 359 |
| One device replaced | 413 | 21 |
| A repartition | 129,098 | 420 |
| The whole table | 129,113 | 129,110 |

And each device that was ahead of a proposer answered with its whole head, table included. It now sends a
delta if it has had the proposer's head.

`fault_campaign.py --roll-call-count N` makes the campaign's small fleets fill their tables as a large one does.
Its faults start within 8 rounds of the first partition, so they hit the fill. Simulated, at 26f92c7:

| Labels per epoch | Stalled schedules | Seeds |
|---|---|---|
| 0: only joiners get one | 7 of 1,000 | 105, 502, 543, 591, 610, 875, 984 |
| 16 | 3 of 1,000 | 502, 610, 875 |
| 1,024 | 1 of 2,000 | 875 |

No other rule failed. In 875, a node loses its disk 0.1 s after the first partition, before any roll call.
The window cannot be closed within the radio's budget: filling 400,000 labels in one epoch costs every device
129 kB. At 1,024 it lasts 4 days after each partition, and 4,096 would cost 1.4 kB a round for 1 day (computed).
With 512, a proposal stays within one packet and a round takes 0.17 kB less (simulated, 12,000 devices), but the window
doubles. That was rejected, since the bytes are paid only during the fill.

| Cost, simulated | Without | With |
|---|---|---|
| The fill: mean bytes per round, 8,000 devices in 8 clusters on `wisun-150` | 4.64 kB | 5.03 kB |
| Each whole table padded by 120 kB: mean bytes, 500 devices on imperfect `streets` and `feeders` with `boot+churn`, 2 seeds each | 10.5 to 11.6 kB | 11.8 to 12.3 kB |
| The same: busiest device over the mean | 7 to 12 | 19 to 28 |
| The same: longest round; devices over 3 rounds behind | 105 s; 0 | 99 s; 0 |

Two thirds of that churn are blank or new devices. No fleet of 400,000 was simulated until its table was full.

## Estimates of a new partition

| Option | Result |
|---|---|
| One more wave, in which devices choose a cluster before the record is proposed | Exact. Not built: 2 more traversals than today's 9 before the first model |
| Count every device that is silent since the survey in every cluster | Safe. Not built: a few dead devices would stop a small cluster for good |
| **Count a supernode in every cluster within a multiple of its radius** | No message changes. It is measured, not proven |

At 6a4d9b7, the benchmark `survey_counts.py --devices 1500 8000 --reach 0 0.5 1 1.5 2`, 715 clusters of 90 fleets:

| Radii | Undercounted | Lowest bound over count | At most 5% over |
|---|---|---|---|
| 0 (before) | 7 | 0.70 | 712 |
| 0.5 | 0 | 1.00 | 705 |
| **1** | 0 | 1.00 | 698 |
| 1.5 | 0 | 1.00 | 624 |
| 2 | 0 | 1.00 | 457 |

The excess is stored as `joining_count`, so the first wave's bound removes it before any majority is tested.

## An upper bound instead of the estimate

The [outside check](promise-check.md) found 2 counts too low by one, with drifting signatures.

| Option | Result |
|---|---|
| A true maximum radius per supernode | Not built: it grows with each merge, and 2 radii already put 36% of the clusters over 5% too high |
| Cantelli's inequality on the spreads | Not built: each relay rounds centroids and spreads, so it is no proof |
| Count each surveyed device in every cluster until it answers in another | Proven. Mean time to model rose from 234 to 321 s |
| **The same, but the fleet's first models use the estimate** | 233 s. Single runs changed by -103 to +75 s |

Simulated, 24 runs each: `python -m benchmarks.radio_field --devices 800 2000 --conditions churn --seeds 3 --intervals 0`.
The wrong guess was that few devices miss the first wave. In 4 traced runs, 5% to 21% sent no sum, and the smallest
cluster had under 5% of the fleet. So a first version can still come from half of a cluster or fewer, if the estimate is too
low. The other costs: small clusters can skip rounds after a partition on lossy links, and a device that dies between
the survey and the first wave counts in every cluster until it returns or is revoked.

The campaign's new rule `undercount` compares each epoch's bound with its commits. With the estimate as the bound, it fails
3 of 8 fleets of 1,800 devices in 7 groups at `partial_drift_share=0.1`.

## Stalls while the table fills

A blank device without a label joins cluster A. If it was in A before, the count is now one too high. If it was in B,
the count is right, and one more silent device is in A. No reachable device can tell these apart, so no rule removes
this stall. The checker now excuses that surplus, and the surplus of a partition's first count, up to the number of
silent devices without a label. Seeds 500 to 999 then pass at `--roll-call-count 0` (simulated); at least 4 failed before.
Other campaigns were not run on this change.

One stall was avoidable: a surplus under an eighth never got a roll call. Now a paused cluster gets one whenever it can end the
pause. A cluster that trains gets one only if no more members answer than one epoch fills labels.

A [choice wave](bugs/death-in-partition-epoch.md) has since replaced the estimate and the upper bound.
