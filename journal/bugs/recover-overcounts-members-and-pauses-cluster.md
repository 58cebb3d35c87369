# A recovery counted 3 members too many

Found by an independent test of the operator's tools (`recover_overcounts_members_and_pauses_cluster`).
While voters were absent, a cluster with 3 of its 5 members paused.

**Cause.** Each count restarted at 3, and every member was then added as a joiner.

**Fix.** The first epoch keeps the member table for its roster, and counts from it.

**Test.** `test_a_recovery_keeps_member_counts_and_a_frozen_cluster_without_survivors` in
`tests/admin/test_recovered_models.py`.
