# A failed rollback hid an earlier one from a recovery

Found by an independent test of the operator's tools (`failed_rollback_hides_earlier_one_in_recover`).
The cluster was frozen on the model that the first rollback had withdrawn.

**Cause.** A policy keeps one rollback per cluster, and the recovery applied both without their
outcomes.

**Fix.** A rollback whose version no disk has leaves the earlier one in effect.

**Test.** `test_a_failed_rollback_does_not_hide_an_earlier_one` in
`tests/admin/test_recovered_models.py`.
