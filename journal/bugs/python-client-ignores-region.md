# Through a gateway, the Python client answered for the gateway's own region

**Found by** an independent test of the Python API. With `region="b"` and a gateway in `a`, `get_fleet` and `list_versions` returned those of `a`.
Without `region`, they omitted `b`.

**Cause.** Both asked the client's own nodes, whereas the other methods first group the nodes by region and cross borders.

**Fix.** `FleetClient._query_regions` does that for both.

**Test.** `test_a_client_of_one_gateway_covers_the_selected_regions`.
