# Who leaves the roster

## First design: evictions at a limited rate

Permanent churn of 5% an hour adds dead voters to the roster. If they stay too long, the 60% side of a cut
has no majority. If they leave too fast, a sequence of cuts turns a minority into one.

| Version | Result (simulated, `benchmarks/long_churn.py --devices 40 --nodes 5 --hours 24`, seeds 0 to 7) |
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
