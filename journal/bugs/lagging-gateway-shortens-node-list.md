# A lagging gateway removed a node from nodes.json

**Found by** an independent test of the operator's commands. It took a restored `operator/`, and a command through a cut-off node.

**Cause.** Any gateway's response marked the registry as current, so it replaced the region's whole list.

**Fix.** Only a gateway that reaches a majority does so. Otherwise only the changed entries are replaced.

**Cost.** None.

**Test.** `test_a_gateway_without_a_majority_does_not_shorten_the_node_list`.
