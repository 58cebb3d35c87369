# A repeated recovery did not count the added disks' members

Found by an independent test of the fixes of `recover`
(`repeated_recover_dissolves_cluster_of_absent_voters`). A cluster whose majority started late ended.

**Cause.** The second run continued the member table that the first had restricted to its roster, unless
an added disk had a later epoch.

**Fix.** A disk at the same epoch suffices.

**Test.** `test_a_repeated_recovery_counts_the_members_on_the_added_disks` in
`tests/admin/test_recovered_models.py`.
