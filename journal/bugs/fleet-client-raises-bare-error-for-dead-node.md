# A dead node raised the base exception

Found by an independent test of the clients (`fleet_client_raises_bare_error_for_dead_node`).
`FleetClient.get_forecast` raised MeshflError, which `except NodeError` misses.

**Cause.** The error for several nodes was built with the base class.

**Fix.** It is a NodeError without a status.

**Test.** `test_an_unreachable_device_raises_a_node_error` in `tests/operations/test_client_results.py`.
