# A cluster without members stayed listed

**Found by.** An independent test in a browser.

**Symptom.** After all its members were revoked, a cluster was still listed and counted.

**Cause.** Its entry stays in the epochs until the next partition.

**Fix.** The dashboard and the report omit a cluster whose member count is 0.

**Cost.** None.

**Test.** `test_revoked_cluster_leaves_a_page_without_the_state_directory` in
tests/operations/test_dashboard_changes.py.
