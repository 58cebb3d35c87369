# `forecast --all` counted a node twice

Found by an independent test of the operator's tools (`forecast_all_counts_node_twice`). With one URL in
two spellings, 3 devices appeared twice and 3 were missing, and it exited 0.

**Cause.** Completeness was a sum of device counts. A node of another fleet, or an enrolled device
outside the roster, could also stand in for a missing voter.

**Fix.** `FleetClient.get_summaries` accepts each node name once, the file has the nodes of one fleet,
and only voters count.

**Test.** `test_other_devices_do_not_stand_in_for_missing_voters` in
`tests/operations/test_client_results.py`.
