# Healthy devices reported overdue rounds

**Found by** an independent test of the operator's tools: `mixed_round_intervals_report_false_pause`.

**Symptom.** With a round interval of 300 s on the proposer's node and 1 s on the others, 20 of 30 devices reported
`paused: rounds are overdue`, although no round was due. With the values swapped, a real stall went unreported.

**Cause.** Each node derived the timeout from its own interval, but only the proposer's decides when a round is due. The
age at which the fleet's health counts as outdated had the same cause.

**Fix.** The collect request carries the proposer's interval. The watchdog and the node's summary use it. An interval of
`fleet set` takes precedence, since the collect wave of the epoch that records it still carries the old one.

**Cost.** Up to 5 bytes per device and round at intervals of up to 49 days (computed).

**Test.** `tests/host/test_round_watchdog.py`.
