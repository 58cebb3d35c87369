# A client of given URLs could not post

Found by an independent test of the operator's tools (`connect_fleet_with_urls_omits_write_token`).
`connect_fleet(state, urls=...)` got 403.

**Cause.** With `urls`, `nodes.json` was not read, so no write token was known.

**Fix.** A URL that belongs to exactly one node gets that node's token.

**Test.** `test_a_client_of_urls_posts_numpy_values_with_the_write_token` in
`tests/operations/test_client_results.py`.
