# `forecast --all` reported a revoked device as missing

Found by an independent test of the clients (`forecast_all_fails_after_revocation`). It exited 2 until
the next epoch.

**Cause.** A node drops a revoked device at once, but the roster only in the next epoch.

**Fix.** `/v1/fleet` gives `revoked_voter_count`, which is not expected in the file.

**Test.** `test_revoked_voters_are_not_missing` in `tests/operations/test_client_results.py`.
