# A forecast flood got posts dropped

Found by an independent test of the operator's tools (`forecast_flood_drops_posts`). With 6,000 clients,
connections with a delivered post were closed without a response.

**Cause.** A connection counted as idle 1 s after its accept, but the overloaded event loop needed
longer to reach its handler.

**Fix.** A connection is not idle once a byte has arrived, also in the kernel's buffer, and a slow
iteration of the loop uses up at most 50 ms of a grace period.

**Test.** `test_a_connection_with_an_unread_request_is_not_replaced` in
`tests/node/test_api_timeouts.py`.
