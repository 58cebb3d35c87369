# `device rate` waited for every unreachable node

**Found by** an independent test of the operator's commands. It took 5 s per 16 nodes that dropped the operator's packets. No release had this.

**Cause.** It always caught up, although it signs nothing.

**Fix.** It catches up only with `--url`, or if nodes.json differs from the registry.

**Cost.** With a restored `operator/` and no `--url`, the search is as long as that of any other command.

**Test.** `test_rate_contacts_no_node_if_the_registry_is_current`.
