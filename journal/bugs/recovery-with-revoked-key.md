# `recover` made a voter of a node with a revoked key

**Found by** an independent test of the fixes for keys and recovery: `recover_selects_revoked_key_as_voter`.

**Symptom.** After a discarded replacement, the node was listed as part of the quorum but exited with code 5. A
generation of up to 4 equal nodes never started.

**Cause.** The choice of voters omitted revoked devices, but not revoked keys.

**Fix.** It omits both, and the result lists such nodes as `revoked_nodes`.

**Cost.** None.

**Test.** `test_a_recovery_keeps_a_branch_revocation_that_no_survivor_has` in
`tests/operations/test_discarded_branches.py`.
