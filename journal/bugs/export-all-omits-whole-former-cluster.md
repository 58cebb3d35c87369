# An export omitted a whole former cluster

Found by an independent test of the fixes to the import and the clients
(`export_all_omits_whole_former_cluster`). With all its witnesses down, `export --all` exited 0.

**Cause.** Former clusters were known only from the versions that were found.

**Fix.** `/v1/fleet` gives `has_former_clusters`, from the identifiers that the partition has used.

**Test.** `test_a_gateway_cannot_vouch_for_former_clusters` in
`tests/operations/test_client_results.py`.
