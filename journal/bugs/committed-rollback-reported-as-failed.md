# A committed rollback reported an unchanged model

Found by an independent test of rollbacks (`committed_rollback_reported_as_failed`). Its gateway was cut
off until a later rollback had failed.

**Cause.** The command took any failed rollback of the cluster for its own.

**Fix.** It compares the version first, and otherwise names the other rollback. It still exits 2, since
the record no longer holds its own outcome.

**Test.** `test_the_failure_of_another_rollback_does_not_imply_an_unchanged_model` in
`tests/admin/test_stacked_rollbacks.py`.
