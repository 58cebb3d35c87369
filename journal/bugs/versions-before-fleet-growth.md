# Versions from before a fleet's growth had one copy

**Found by** an independent test of the witness fixes: `grown_fleet_loses_early_versions`.

**Symptom.** A fleet started on one node and grew to 5. Replacing the first node's disk lost the early versions, with `/readyz` 200 on all nodes.
The same held for versions that a node with a majority saved while the others were stopped or cut off.

**Cause.** Witnesses span only the nodes that are connected at the certification. Only a revocation or an absence started a poll for successors.

**Fix.** Each proposal carries the numbers of nodes and failure domains that answered, up to 3. A disk stores the least that its versions'
witnesses may span. If the fleet has more, the custodian polls all witnesses, and a node whose versions may have one copy is unready meanwhile.
A poll that finds too few locations is repeated to all devices. After a healed cut, the root asks the returning holders at once.

**Failed attempt.** One count per proposal misses the version of the round that admits a node, which is certified after the poll began.
So the proposal also counts the voters alone.

**Cost.** One poll per node whenever a second or third node or failure domain joins or returns. A witness that is absent then gets a successor early.

**Tests.** `test_versions_that_were_saved_on_one_node_get_copies_when_other_nodes_connect` and
`test_each_node_or_failure_domain_up_to_the_third_gets_the_earlier_versions` in `tests/rounds/test_replica_replacement.py`.
