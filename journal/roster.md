# Evictions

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
