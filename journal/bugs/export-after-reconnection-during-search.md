# `export` wrote an older model if a node reconnected during the search

**Found by** an independent test of the operator's tools: `export_stale_when_other_gateway_reconnects`.

**Symptom.** Two queried nodes were cut off, and one reconnected. It wrote version 5 and exited 0, although version 7 was saved before.

**Cause.** Any node's state after the search validated the heads from before the search.

**Fix.** The heads are read again after the states, and the most current node searches for the rounds that they add. A state counts
only after that node's own search, since an idle field link shows no cut. If the gateway is not current but another node claims to be,
that node searches too.

**Cost.** Up to 3 searches of 60 s for all clusters instead of 1, if gateways are cut off. One more search per cluster if an epoch commits meanwhile.

**Tests.** `test_export_reads_the_heads_of_a_node_that_reconnects_during_the_search` and
`test_export_trusts_the_state_of_a_node_only_after_its_own_search` in `tests/operations/test_client_results.py`.
