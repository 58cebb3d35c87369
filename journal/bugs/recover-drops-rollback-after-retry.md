# `recover` dropped a pending rollback after a repeated one without a model

**Found by** an independent test of the operator's tools: `recover_drops_rollback_after_retry`.

**Symptom.** Two rollbacks were pending, and the second, whose model was lost, was signed again. The cluster kept the withdrawn model.

**Cause.** `recover` undid a rollback without a model by keeping only the newest earlier one of its cluster.

**Fix.** Pending rollbacks stay stacked. Only a rollback that would replace a finished one is undone, by restoring the whole list.

**Test.** `test_a_repeated_rollback_without_a_model_cancels_no_pending_one` in `tests/admin/test_stacked_rollbacks.py`.
