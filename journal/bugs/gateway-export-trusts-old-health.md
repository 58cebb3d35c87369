# An export trusted the last round's health

Found by an independent test of the fixes to the import and the clients
(`gateway_export_trusts_old_health`). Through one node, it wrote an older model of a former cluster
whose witnesses had stopped since that round.

**Cause.** [The first fix](export-incomplete-for-retired-cluster.md) took `absent_count` for the
present.

**Fix.** That exception is deleted: a former cluster needs responses from all nodes. So a listing of all
clusters through one node exits 2 once a cluster has ended. Recording each former head in the epochs
would end that cost.

**Test.** `test_a_gateway_cannot_vouch_for_former_clusters` in
`tests/operations/test_client_results.py`.
