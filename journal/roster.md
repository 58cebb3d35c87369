# Who leaves the roster

## First design: evictions at a limited rate

Permanent churn of 5% an hour adds dead voters to the roster. If they stay too long, the 60% side of a cut
has no majority. If they leave too fast, a sequence of cuts turns a minority into one.

| Version | Result (simulated, `benchmarks/radio/long_churn.py --devices 40 --nodes 5 --hours 24`, seeds 0 to 7) |
|---|---|
| Evict those that missed a whole 30-minute window; the allowance is rounded down each epoch | 9 of 719 rounds with a majority saved nothing. After an unrelated timing change, seed 0 lost 6 of 86: its roster had grown to 51 for 40 live devices |
| Track each absence from its start, evict the longest absent first, carry fractions of the allowance | 1 of 719 |

An independent review then found that a 2-hour pause accumulated allowance, so that 18% could leave within
an hour. The limit is now also enforced over a sliding hour. That state is volatile, so it holds per
proposer: a change of proposer still allowed up to 19% within an hour.

Timeouts are in seconds, not rounds. With rounds back to back, a limit per round would evict a cut-off 40%
within seconds, and a second cut could then leave a third of the fleet with a quorum.

## Second design: only against evidence

Every rate limit was outlasted. With 4 of 55 members running, a cluster trained again within 2 hours.
Cuts of 6/3, 4/5 and 3/6 nodes, hours apart, let a third of the fleet train. A repartition bypassed
the limits, and deleted a cluster whose node was paused for 30 s.

Now a voter leaves only by revocation, or when an admitted device takes its seat. Sequences that broke
simpler forms of this rule (on paper, except the last):

| Rule | Counterexample | Fix |
|---|---|---|
| Each admission evicts one absent voter | During a cut, each revocation with a replacement also evicts a live voter of the other side, until that side is gone | The record counts vacant seats |
| Vacancies are unlimited | A fleet halved by revocations later fills up with dead voters | At most one vacancy per 8 voters |
| Only never-admitted devices take seats | After a wrong guess, the evicted voter returns and the dead one stays for ever | Any admission takes a seat |
| A cluster's count is at most its answers plus all silent devices | At 400,000 devices, 5,000 are always silent. A cluster of 50 with 40 revoked pauses for ever | A roll call, which excludes each device once it is heard elsewhere |
| Silent members stay with their cluster's identifier | A larger group of outliers inherited the identifier, and 30 silent members were counted there | They follow their cluster's landmarks |

Rejected: recording each device's cluster, which would make every count exact. It is 150 kB at 400,000
devices and 8 clusters (computed), against a budget of 10 kB per device and round.

Over 48 hours of 5% permanent churn with cuts (simulated, 500 devices, seeds 0 to 2), the roster
never exceeded 500, and 1 of 533 rounds with a majority saved nothing. With evictions, none had.

The campaign then found one more hole (seed 1295). Members that had just joined a cluster were counted
among its answers, against the count from before they joined: 29 of 58 trained. A candidate now needs
a majority of both counts. Devices that move while they are cut off cannot be counted until they return.

## Third design: revocations only, and counted joins

An admission is no evidence either. With enrollments during a cut, the newcomers took the seats of
live devices, and after a second cut 106 of 226 devices trained, and 4 of a cluster's 22. Counts also
missed members that the bootstrap had not heard, or whose one report of a move was lost. The
campaign's check had been given an allowance for those, which hid them.

Now only a signed revocation removes a voter. Naming the replaced device in the newcomer's
enrollment was the other candidate; it proves the same as an enrollment plus a revocation, which
exist. Vacancies, absence tracking and batches are gone. Batches had to go, because a device that
waits for one is a member but no voter. A roster of 400,000 with 20,000 gaps has 54 kB; one admission
and one revocation now travel in under 1 kB. The delta is of bytes, not of sets: a record names the
roster by its hash, and two versions of the bitmap library may serialize one set differently.

For the counts (on paper, except the last):

| Design | Verdict |
|---|---|
| Count every unheard device in every cluster | At 400,000 devices, 5,000 are always silent, so no cluster below that size trains |
| List the joining devices in the record | A device that skips that epoch cannot tell whether it was counted, and 40,000 enrollments exceed a record |
| Every restarted device joins again | Safe under old disks, but in a long cut no bound lowers the count: at 5% churn, the 60% side pauses within 4 hours |
| Admit and count a new device in the epoch that confirms it | If the receipts of a large enrollment are lost, a roster of mostly blank disks has no quorum for good |
| Ask with the vote, join on the receipt, report leaving afterwards | Built. It reuses the receipts that confirm a restart; a survey now has them for all devices |

The check has no allowance any more, and fails at exactly half too. It excludes only revoked devices,
by index, and devices last heard in a survey, whose new cluster it cannot know. One campaign seed in 7
enrolls up to half the fleet again at each cut, unless its schedule also loses disks or devices.

With enrollments allowed in every seed, seeds 200 to 1499 passed. Over 48 hours of permanent churn
with cuts (500 devices, seeds 0 to 2), the roster never exceeded 500, and 1 of 533 rounds with a
majority saved nothing, as before. But every cluster saved in only 92 to 97% of them; seed 2 fell from
98.3% to 91.7%. In a repeat of that seed, each miss was one cluster during a cut, with 48 to 55% of its
members present and a count up to 12% too high. Subtracting revoked devices that the previous roll
call had heard would mend the benchmark, where a device is revoked as it dies. It was not built: in
the field a revocation comes days later.
