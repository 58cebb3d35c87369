# A repeated `recover` dropped a rollback that followed a finished one

**Found by** an independent test of the operator's tools: `repeated_recover_drops_rollback_after_finished_one`.

**Symptom.** The second recovery had the rollback's model, but the frozen cluster served the withdrawn one.

**Cause.** To keep the finished rollback, the first recovery undid the one without a model, and so did not record it.

**Fix.** The recovered policy keeps both. If the model is still missing, a repeated recovery can take the head from an added disk.

**Test.** `test_a_rollback_without_a_model_is_recorded_after_a_finished_one` and the next test in
`tests/admin/test_displaced_rollbacks.py`.
