# Locked clusters and learners

## Problem

A frozen cluster, or one without its majority, had to keep its members, and yet take new devices. Nothing recorded which
of its members were new. A volatile flag, `_is_default_member`, guessed that from the way a device had booted, and three known
issues came from it:

| Case | Result |
|---|---|
| New devices joined a cluster that was cut off, with or without a history | They became its majority and [took its chain](bugs/frozen-cluster-absorbs-new-devices.md) |
| A member booted without its readings, or returned after `recover` | It counted as new, and [left its frozen cluster](bugs/late-readings-dissolve-frozen-cluster.md) |
| A new sensor restarted, or its first signature was an outlier | It counted as established, and [stayed with another kind](bugs/freeze-excludes-new-sensors.md) |

Four repairs of the flag had failed: storing it, keeping it longer (twice), and keeping outliers out of absent clusters.

## Rule

The record says who is a member. `get_lock` derives a cluster's lock from its entry and the policy. A device that asks to
join a locked cluster is listed in `ClusterEntry.learners`, and no count or label includes it. So the majority rule, the roll
calls and the member table are unchanged. A learner becomes a member by the ordinary join.

Full members never enter or leave a locked cluster, and learners follow their signatures. The flag and the rules that set
it are deleted, and so is the exception that gave a frozen cluster no longer write timeout.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where is a learner recorded? | A set in the cluster's entry | Nowhere, as a device's own choice: more devices would report a cluster than its epoch counts. A label in the member table: each count would have to exclude it |
| Is a device without a signature a member? | In an unlocked cluster, a provisional one: `ClusterEntry.provisional` lists it, and no lock holds it | As a full member, a sensor that was installed in the two days before a freeze stays in the largest cluster until the resume. As a learner, see below |
| May a member of another cluster enter as a learner? | No | A seasonal drift toward old landmarks would dissolve a training cluster into a frozen one |
| Which version may a learner serve? | Any from the entry's `learner_floor` on; see below | Only one from its join on, as members do. A cluster without its majority commits none |
| Who returns as a member? | A device that the table may count (`UNKNOWN`), or that `recover` labeled as a former member | As learners, replaced disks could not restore a majority, and lost members would drift away |
| What ends a lock without the absent members? | Revocation. The count falls, and the learners are promoted | A timeout cannot tell a death from a cut. A new cluster of fitting learners would later win the merge against the older chain |
| Two of three members are connected | The cluster admits members, also while frozen | It has its majority, and lacks only a third witness. Learners would wait for a single device |

**The floor.** A confirmed device holds a record that was created after its boot. Within one cluster, that record's head is the
highest version that any of its boots can have served. So only a version of another cluster can be higher. A device that no record
has counted has served none. Any other new learner raises `learner_floor` to the number of the parent epoch.
One number per cluster is pessimistic: after one such learner, later ones serve nothing until the cluster has its majority.

**Outliers.** A learner does not train, so an outlier joins the nearest unlocked cluster, where a survey can give it its own. But a young
signature is often an outlier of its own kind. Measured on `regional` and `nuisance`, 160 devices, 2 seeds, against landmarks from 21 days:

| Days of readings | Outliers among the cluster's kind | Without the weekly and history blocks | Outliers among a new kind |
|---|---|---|---|
| 2.1 | 36% | 15% | 100% |
| 3 | 17% | 13% | 100% |
| 5 | 9% | 6% | 100% |
| 7 or 10 | 0% | 0% | 100% |

I expected that dropping those blocks, or a wider radius, would separate the two. Neither does: at 2.1 days, a twentieth of the
own kind lie beyond 1.85 radii, and half of the new kind within 1.81. So a signature that lacks two days of the week counts as fitting, by
the survey's existing threshold. A new kind therefore waits as learners for up to five days, with the nearest cluster's model.

## What failed

At first, every device without a signature was a learner, which needed no provisional members. That passed 760 schedules. But with
220 such devices cut off, a cluster saved a version with 200 of the 440 devices that reported it, although it had never been locked.

Provisional members were then lost in two ways. A repartition made them learners of their own locked cluster, whose count fell from 28 to 20
in the test. No check noticed, since all of them trusted the record's learners; the campaign now reports `demoted_member`. And `recover` made them full
members, which a frozen cluster held. They now ask for a cluster again. The new check then found a third case, in seed 591 with `--roll-call-count 0`:
a member without a label, whose disk did not name its cluster, also became a learner in a repartition.

Using one set of closed clusters for moves, surveys and choices looked simpler. After a blackout it delayed a due survey by an
epoch, so devices first served the wrong cluster. After a change of the horizon it pinned all members, and a new cluster started
empty. A survey has its own check, since the proposer discards it if its wave shows another locked cluster. So `select_closed_ids` has two cases.

## Cost

- A member whose load changes stays in a locked cluster, as before.
- Learners train two or three epochs after a lock ends.
- Each record lists all learners and provisional members, in up to 2 bytes each. It travels as a delta, but in a large radio fleet
  they cannot choose anonymously, and each confirmation is one more request. This was not measured at scale.
- A cluster whose members are dead keeps its fitting learners from training until the operator revokes or replaces those members.
- While a member table fills, a blank device without a label joins by its signature, as a member.
- Mature outliers of a locked cluster's own kind can form a cluster, whose identifier wins a later merge if it is larger.

## Size

The code grew, since the rule adds recorded state where the flag had none. The estimate had been 300 lines fewer.

| Lines | Before | After |
|---|---|---|
| `membership/membership.py` | 224 | 240 |
| `carried_clusters.py`, now `locks.py` | 31 | 72 |
| `membership/` | 1,606 | 1,774 |
| All source, with the checker and the campaign | | 294 more |

## Fault campaign

Simulated, on the seeds with an operator and at most 60 devices:

| Options | First seed | Schedules | Failed |
|---|---|---|---|
| None | 60000 | 600 | 0 |
| `--late-signatures 0.5` | 40000 | 500 | 0 |
| `--late-signatures 0.3 --radio` | 70000 | 80 | 0 |
| `--late-signatures 0.3 --roll-call-count 2` | 50000 | 400 | 2 |

**Open until the [complete table](complete-member-table.md).** Seeds 51287 and 51387 report `overcount`, and do so in release 0.4.0 too, with `--roll-call-count 2` alone. In the first, a node
answers a choice wave anonymously, restarts, and answers again by index. Two of its devices then count twice. The count is too high, never too low.
The root sees that a device answered twice, but not which cluster its anonymous answer named, so it cannot subtract it. Repeating the wave would not
end under churn. If the second boot stayed silent, it would join by its index and count twice one epoch later. `tests/clustering/test_repeated_choices.py` shows the bug.

## Tests

`tests/simulator/test_learners.py`, `tests/simulator/test_drifting_clusters.py` and `tests/admin/test_recovered_membership.py`.
The campaign fails if a learner trains, and `verify` counts no learner among a version's three members.
