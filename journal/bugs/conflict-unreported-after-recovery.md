# After a recovery during a conflict, directives had no effect and nothing said why

**Found by** an independent test of `recover`, which lost all nodes of the branch that the epochs had applied.

**Cause.** A node compared its chain with the epoch's only if it was at least as long, since it might lag. No peer was left to show the conflict.

**Fix.** It also compares them if the epoch's hash is that of a [directive from the conflict](refused-directive-signed-again.md). The alarm then leads to `publish --keep`.

**Test.** `test_a_conflict_with_a_longer_branch_is_reported_after_its_nodes_are_lost`.
