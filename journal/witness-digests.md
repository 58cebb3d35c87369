# Comparing witnesses in every round

**Problem.** A witness asked for its versions once, at its confirmation, and took a short reply for the
end. Only devices that had heard the announcement of a save answered. So a saved version was lost on 7 real
nodes although disks were replaced one at a time: two witnesses were cut off before the announcement.
Under churn, a holder that was down or had just changed its parent was missed for good.

| Option | Verdict |
|---|---|
| Ask again a few times | Rejected on paper: a blank device cannot know when it has all, nor when a holder returns |
| Every blank device asks whenever a new holder appears | Rejected: with 200 witnesses the Bloom filter matches 9% of all devices, 36,000 of 400,000 (computed) |
| Holders compare per-pair digests in the collect wave, and the proposal lists who lacks something | Chosen. Equal digests cancel at the first common relay, and only true witnesses ask |

Simulated; the first column is release 0.2.0, so it also has the older rejoining.

| Case | Before | After |
|---|---|---|
| 150 devices, 20% churn per hour, 180 disk replacements: copies missing when the node is ready | 417 | 8 |
| 64 campaign schedules: schedules that end with a missing copy | 3 | 2 |
| The same: requests | 707 | 532 |
| 10,000 devices, 5% churn, 6 replacements of 500 devices: requests, and those of non-witnesses | | 19 and 0 |

In the 2 schedules, all three witnesses had lost the version; the campaign does not wait for readiness. The
8 copies were not traced. 400,000 devices were not run. By construction a proposal lists at most 32 witnesses on field links, and
an answer has about 1.7 kB of digests at most.

## What it needed

- **Names at the certification.** The wave tells each witness the others, and the disk keeps that list until
  an announcement covers it. A digest weighs a version 1 if named and 2 if saved, so a missed announcement
  is repaired too.
- **The head counts as named only.** The announcement rides on the comparing wave, and disks record it at
  different times. Leaving the head out instead would let a witness of only that version become ready.
- **Requests say what they hold,** as a bitmap per list of witnesses. One bitmap would not converge when two
  certifications name different devices.
- **A rotating interval.** Dead witnesses never cancel, so a fixed order would let them fill every slot.
- **The filter stays** for routing, and to rule a restart out at once. A device that missed the proposal used
  to ask along the tree. It now asks its parent for the filter.

## Copies on other nodes, and silent peers

Pairs of witnesses say nothing when all have lost a version, or when only the blank one is connected. Yet
a node of several devices keeps every version that it serves, and every node hears every announcement.

| Option | Verdict |
|---|---|
| Every node compares with every witness in each wave | Rejected on paper: 1,000 sets to merge on the round's critical path |
| A blank device is unready until it has seen all but one of the roster | Rejected: only a revocation removes a dead device |
| One custodian per node joins the filter; the root and 4 rotating devices offer a count per witness | Chosen |

A count is only a lower bound, so a holder with gaps can mask a loss. The pass after a boot is exact,
because it reaches all connected custodians. It scans twice, so that 1,000 nodes do not all send what two
witnesses can. Routes now expire after 8 epochs. Waiting for unreachable holders is bounded at 16 epochs,
since a version that is lost for good would otherwise block readiness for good.

On real nodes at the default interval, a pass through relays that had restarted since the last wave found
no route, and the node stayed unready for 15 minutes. Repeating the pass would find none either, so the
witness asks for one early round. Four blank nodes in turn, of 2,000 devices on 6, were then ready in 3 to 4 s.

Simulated with `python benchmarks/runtime/restoration_cost.py --devices 40000 --rounds 8`, on 100 nodes with 5% churn:

| Restoration traffic | Witnesses only | With custodians | All other traffic |
|---|---|---|---|
| Per round | 1,074 messages, 0.23 MB | 1,948, 0.41 MB | 626,000, 84 MB |
| Per replacement of a witness's disk, until it is ready | 4,497, 0.68 MB | 237,000, 27 MB | 1,314,000, 307 MB |

A node was ready after 2.0 instead of 1.6 s. The cost is that every request reaches every node; separate
routes for the first scan would save about half. A radio device's mean stayed at 5.6 kB a round. No copy
was missing after the 64 schedules or the 180 replacements above. That proves little, since other
protocol changes had already removed those failures from these seeds; the tests construct both cases.

**Bugs found.** On real nodes, a waiting witness was ready for one round, after a pass had reached the
peers of a newer version. And a relay whose wave was reopened repeated its offers, so that witnesses which
lacked nothing were listed.

## The index

A node held the name of every saved version in memory, and verified every row at its start. It now stores
one summary per distinct list of witnesses, verifies a store over 16 MB in the background, and streams
listings. With 525,000 versions written directly into a one-device node's store (measured):

| | Before | After |
|---|---|---|
| Start | 7.6 s | 1.5 s, as with none |
| Resident | 232 MB | 86 MB; 84 MB with none |
| Peak after a full listing | 829 MB | 86 MB |

The index still grows with each new list of witnesses, that is with faults near the root. A store of an
earlier release is indexed once, at its first start: 3.5 s for 525,000 versions in a store of release 0.2.0,
then 0.6 s, at 88 MB. A node without peers at first never wrote that index, since nothing else needed a write.

**Wrong guesses.** Version numbers do not fit 32 bits: a recovery continues above 10^12. A relay that waited
for a neighbor whose link was down probably explains one restoration of 65 s, a timeout plus 5 s; it now
answers without that neighbor.

## Growth under churn

Under churn, an epoch's CPU time grew with the history. Witnesses change far more often than assumed: 82
of 150 devices had been one after 130 epochs. So some are listed in many rounds, and for each of their
requests, every peer and custodian scanned its stored witness lists, often to supply nothing.

The index now stores a bitmap of version numbers per list. A holder subtracts the request's bitmaps and
reads only the versions that it sends. A witness's digests are cached until its versions change, and each
list's filter is kept, since an LRU cache of 1,024 filters missed once there were more lists.

CPU seconds per 40 epochs of `LightFleet(1200, 6, 7, round_interval_seconds=0)` with `churn_per_hour=0.05`;
one run each, without garbage collection, under contention:

| Up to epoch | 40 | 80 | 120 | 160 | 200 | 240 | 280 | `read_versions` in a profile of the next 15 |
|---|---|---|---|---|---|---|---|---|
| Scans | 13.6 | 18.3 | 21.7 | 28.8 | 33.3 | 33.0 | 57.9 | 38.9 of 64.7 s |
| Bitmaps and caches | 12.5 | 15.3 | 13.6 | 16.0 | 18.4 | 19.8 | 26.6 | 1.1 of 29.2 s |

**Left.** `merge_digests` is 31% of the second profile, and grows with the pairs of witnesses. On the
recorded calls of 8 epochs of 300 devices, fewer dictionary lookups took it from 0.27 to 0.18 s. Merging
by sorting took 0.14 s, which did not justify its longer code. Preferring the previous witnesses would slow
the growth at its source; that changes the validation, and was not tried. [A later merge](round-time.md#growth-with-the-history)
visits only the smaller parts.

## Listing through a gateway

The same echo lists versions for `export`. The client cannot know which witnesses it missed, but a chain's
rounds are consecutive, so it checks them against each head. Refusing to export without a quorum was tried
and dropped: one surviving witness must be enough.

## The index has no bound (open)

**Found by** the profile above; it has no script. In a simulation of `LightFleet(600, 6, 3, round_interval_seconds=0)` with
`churn_per_hour=0.05`, every fourth or fifth version has a new list of witnesses. Preferring the devices that are witnesses already does not
help, since the sample moves with the tree, and few devices form many combinations (one run each):

| Saved versions | 150 | 300 | 600 | 900 |
|---|---|---|---|---|
| Distinct lists | 37 | 74 | 143 | 199 |
| With previous witnesses first | 55 | 104 | 235 | 327 |

Merging old lists was rejected on paper: each device of the union would have to fetch all of their versions. A bound needs an
index that stays on disk, and digests that are updated in place. That was not built.

A later profile, of 90 simulated devices after 1,000 epochs, had 328 lists of 64 witnesses, and twice the first CPU time per epoch. Building the reports took 15% of it,
searches 11% and merging digests 8%. Updating the reports in place would bound only the first share, and only in a small fleet: in a large one, the
pairs of witnesses grow with the lists. Each version keeps its witnesses for good, so only a comparison that visits a part of them in each round bounds all three.

A second attempt made the witnesses independent of the tree: every validation reached all members, so the lowest running identifiers
were selected. Distinct lists in the test's fleet, one run each:

| Epochs | 100 | 200 | 400 | 800 |
|---|---|---|---|---|
| Witnesses from the sample | 71 | 106 | 167 | 326 |
| From all members | 14 | 18 | 23 | 37 |
| From all devices | 14 | 23 | 30 | 40 |

That slows the growth but does not end it, and it sends every candidate model to every member in each round. It was not kept.

**End.** [Recorded holders](recorded-holders.md) removed the digests and this index. `tests/rounds/test_index_growth.py` now passes.
