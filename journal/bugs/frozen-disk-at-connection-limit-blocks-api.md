# Old requests blocked the API for another minute

Found by an independent test of the API (`frozen_disk_at_connection_limit_blocks_api`). Once posts that
waited for a frozen disk reached the connection limit, each new connection waited 60 s.

**Cause.** Since [an earlier fix](lag-before-connection-limit.md), grace periods ran only while a
connection waited.

**Fix.** Every grace period also ends 60 s after its start.

**Failed attempt.** The first fix also replaced such requests before idle connections, which aborted long listings, and read the
clock once per wait. An independent test of the operator's tools found both. The order of replacement now ignores the age.

**Test.** `test_an_expired_request_is_replaced_without_a_further_grace_period` and the test after it in
`tests/node/test_api_timeouts.py`.
