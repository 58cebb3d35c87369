# An enrolled node lost the remote API

**Found by** an independent test of the clients: `enrolled_node_loses_remote_api`.

**Symptom.** If the first of `--hosts` was a loopback address, later nodes got a loopback API despite `--remote-api`.

**Cause.** The option was inferred from the first node.

**Fix.** It is inferred from the first node whose mesh address is not loopback.

**Cost.** None.

**Test.** `test_a_loopback_first_node_does_not_take_the_remote_api_from_new_nodes` in `tests/admin/test_stale_state.py`.
