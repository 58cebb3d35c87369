# An export wrote an old model of a former cluster as its newest

Found by an independent test of the operator's tools (`export_incomplete_for_retired_cluster`). After a
change of `horizon`, with the last witnesses of `c1` down, `export --cluster c1` exited 0.

**Cause.** No epoch names a former cluster's head, so its missing versions leave no gap.

**Fix.** Unless all nodes respond, a former cluster's newest version is unknown. The
export of all newest models omits it with a warning, so that one dead node does not block the current
models. Any other selection that includes it exits 2.

**Test.** `test_the_newest_version_of_a_former_cluster_needs_all_witnesses` in
`tests/operations/test_client_results.py`.
