# A rollback to version 0 ended with a traceback

Found by an independent test of the clients (`rollback_to_version_zero_traceback`). The error was an
`UnboundLocalError`.

**Cause.** A chained comparison ended before the assignment that its message needed.

**Fix.** The assignment comes first.

**Test.** `test_a_rolled_back_model_is_taken_from_an_older_disk` in
`tests/admin/test_recovered_models.py`.
