# The cluster majority had three forms

**Found by** an independent review of the checker. It has no script.

**Symptom.** With a count that fell from 10 to 5 and 4 answers, the version was refused, but no device reported a pause and
no round was requested.

**Cause.** The proposer and the acceptors required a majority of both counts. The status saw only the new one.

**Fix.** The record keeps the higher count as `previous_count`, and all three use `ClusterEntry.majority_base_count`. If the
same answers are a majority of the new count, the root starts the next round at once. Requiring only the new count would be
simpler, but would remove the acceptors' check against a wrong count.

**Cost.** One byte per cluster and record.

**Tests.** `test_a_falling_count_reports_the_majority_that_the_version_needed` in `tests/clustering/test_member_counts.py`, and
`test_a_revocation_that_restores_a_majority_gives_a_version_within_one_interval` in `tests/simulator/test_partition_counts.py`.
