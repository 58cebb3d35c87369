# `up` refused its own command after a node's revocation

Found by an independent test of the fixes to `up` (`up_refuses_same_command_after_node_revocation`).
`--nodes 4` gave "created with nodes=3".

**Cause.** The option was compared with the present nodes only.

**Fix.** The number of nodes that `init` wrote is accepted too, also after an enrollment.

**Test.** `test_the_first_node_count_still_resumes_after_an_enrollment` in `tests/launcher/test_up.py`.
