# The API exceeded its limits

Found by an independent test of the operator's tools (`http_limits_are_exceeded`). A burst of
connections used all descriptors, and a body could take 60 s.

**Cause.** Replaced connections closed only after the accept loop yielded. Each of the two parts of a
body had its own timeout.

**Fix.** At most a sixteenth of the limit may be closing, and a body has one deadline.

**Test.** `test_replaced_connections_close_before_many_more_are_accepted` in
`tests/node/test_api_timeouts.py`.
