# One failed read discarded a node's votes

Found by an independent test of the later storage fixes (`transient_read_error_discards_state`). An
intact store was set aside at the start.

**Cause.** SQLite reports EIO as corruption.

**Fix.** A store is verified again before it is salvaged.

**Test.** `test_one_failed_verification_does_not_set_a_store_aside` in `tests/node/test_read_errors.py`.
