# `status` counted one node as all nodes

Found by an independent test of the clients (`status_counts_one_node_as_all`). Without `--remote-api`,
all nodes have the same loopback URL, and dead ones were shown as available.

**Cause.** No client compared the responding node's name with the expected one.

**Fix.** `FleetClient.get_summaries` does, for every command.

**Test.** `test_status_does_not_count_a_node_at_the_url_of_another` in
`tests/operations/test_client_results.py`.
