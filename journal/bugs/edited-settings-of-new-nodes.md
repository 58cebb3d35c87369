# New nodes had settings that the fleet no longer used

**Found by** an independent test of the operator's tools: `new_node_ignores_edited_settings`, and later
`second_state_copy_writes_former_transport`.

**Symptom.** After an edit of `aggregation_mode`, or in a copy from before `upgrade --transport`, `replace` revoked a
working node and wrote one that never joined.

**Cause.** The registry followed only `transport`, and only from its own copy's first `node.toml`.

**Fix.** It follows the transport and every setting that peers compare and that may be edited: from the first
`node.toml` that exists, and then from a reached node.

**Cost.** None.

**Test.** `test_new_nodes_get_the_settings_that_were_edited_on_the_others` in `tests/admin/test_stale_state.py`.
