# `renew` and `weather` exited 0 although nodes got nothing

**Found by** an independent test of the operator's commands, with the gateway of `--url` down, and with an island's nodes down. A test of the clients
added that `fleet weather` chose a cut-off node while four connected ones responded.

**Cause.** Both commands only warned. The weather's gateway was the first node of nodes.json that responded.

**Fix.** A `--url` that does not respond is an error for every command that signs. So is a region to which weather cannot spread. Changes and weather
share `select_nodes`, which looks for a node that reaches a majority, and does not wait for a paused one.

**Test.** `test_a_gateway_that_does_not_respond_is_an_error`, `test_a_gateway_of_one_island_names_the_others`,
`test_weather_goes_to_a_node_of_the_majority`, `tests/admin/test_node_selection.py`.
