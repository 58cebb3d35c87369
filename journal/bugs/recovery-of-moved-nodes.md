# A recovery wrote no configuration for moved nodes

**Found by** an independent test of the operator's tools: `recover_writes_no_config_for_moved_nodes`.

**Symptom.** With the node directories moved to their machines, `recover` exited 0 without the `node.toml` files that it
told the operator to copy.

**Cause.** It updated only the files that existed.

**Fix.** `recover` and `--rejoin` write the missing ones from the registry.

**Cost.** Such a file lacks edits that were made on the node's machine.

**Test.** `test_recovery_needs_neither_the_node_directories_nor_the_generations_file` in
`tests/admin/test_stale_state.py`.
