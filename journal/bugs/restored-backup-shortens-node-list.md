# A restored `operator/` removed later nodes from nodes.json

**Found by** an independent test of the operator's tools, with `meshfl upgrade`. `forecast --all` then omitted a device.

**Cause.** Saving a registry rewrote nodes.json, also in a command that had reached no node. `upgrade` never tried.

**Fix.** Until a registry has caught up, it replaces only the entries that its command has changed. `upgrade` catches up if nodes.json is newer, and
refuses if it cannot, since `--transport` would miss those nodes.

**Test.** `test_a_restored_backup_removes_no_node_from_the_list`.
