# A repeated `recover` considered only the newest of stacked rollbacks

**Found by** a review of the code. It was not reproduced on running nodes.

**Symptom.** The first recovery had neither rollback's model. The second had that of the earlier one, and did not select it.

**Cause.** `rollback_versions` recorded one version per cluster.

**Fix.** It records the pending ones from the newest down to the first with a model. Older ones are cancelled, so a later recovery
with other disks cannot prefer them. No release has written this field.

**Test.** `test_a_repeated_recovery_considers_each_rollback_that_none_has_cancelled` in `tests/admin/test_stacked_rollbacks.py`.
