# `verify` reported a violation for a history that ended at a clean stop

**Found by** an independent test of the operator's tools (`verify_reports_violation_for_partial_history`).

**Symptom.** A node was stopped, its archive collected, and the node started again. With that archive, `verify` reported
`too_few_witnesses` for later versions.

**Cause.** Only a history that ended with running devices counted as incomplete.

**Fix.** No history is evidence for the epochs after its newest, or for those between a stop and a start with a newer disk.
A head can be certified in a later epoch, so that epoch counts for its witnesses too.

**Cost.** A false claim about a stopped node is a note. With `--assume-complete`, as in the fault campaign, it still fails.

**Test.** `tests/checker/test_partial_histories.py`.
