# A change that cut the route to its region exited with 2

**Found by** an independent test of the operator's commands, which replaced a region's only border node.

**Cause.** The border node applied the change while it handled the request. That removed the link, closed the session or stopped the node before the receipt had left.

**Fix.** A change from across a border is stored and passed on at once, but takes effect on that node once the receipt is acknowledged. If it revokes that node, the receipt
claims a majority only after all tree neighbors have confirmed the change or closed their sessions.

**Cost.** That one node refuses a revoked key a round trip later, or 10 s later if the acknowledgment is lost. A change that ends a conflict still applies at once.

**Test.** `test_a_change_that_cuts_its_own_route_is_confirmed` and `test_the_replacement_of_the_only_border_node_is_confirmed`.
