# An export hid missing rounds

Found by an independent test of the operator's tools (`export_hides_missing_rounds`). After three
witnesses lost their disks, `export --all --state` exited 0 without the first rounds.

**Cause.** Gaps were computed only if some node was missing.

**Fix.** They are always computed, also inside the chains of former clusters. A head is committed
shortly before it is saved, so a gap is first checked against the nodes' unsaved versions.

**Test.** `test_export_reports_missing_rounds_although_all_nodes_respond` in
`tests/operations/test_client_results.py`.
