# A failed rollback canceled a pending one

**Found by** an independent check of clients' records: `failed_rollback_cancels_pending_one`.

**Symptom.** Two rollbacks were signed during an outage. The second named no saved version, and the cluster kept its bad model.

**Cause.** The policy held one rollback per cluster, so the second replaced the first before either was tried.

**Fix.** A pending rollback stays until a later one commits. The proposer tries the newest that has not failed. Applying them one per epoch was
rejected on paper: the rollback of a paused cluster would block all later changes.

**Cost.** One more epoch after such a failure.

**Regression.** At first the status showed the newest rollback, so the earlier command reported a failure and then took effect
(`pending_rollback_reported_as_failed`, from an independent test of this fix). It now shows the one in effect, and a command compares
its version. `tests/rounds/test_rollback_status.py` checks the status.

**Test.** `test_only_a_committed_rollback_cancels_a_pending_one` in `tests/simulator/test_directives.py`.
