# An upgrade in a partition's epoch keeps the counts of release 0.3.0

Found by an independent test of the rounds (`upgrade_with_absent_node_pauses_clusters`). A fleet of
0.3.0 was killed just after its first partition, and one of its 5 nodes stayed down after the upgrade.
Seven of 8 clusters paused.

**Cause.** Release 0.3.0 did not record which cluster a device chose, so each absent one
counts in all. The counts added up to 1,680: the 560 connected devices, and 8 times the 140 absent ones.

**Not fixable afterwards.** Only the absent disks hold those choices, and a count must never be too low.
If all 140 had chosen one small cluster, the running nodes could hold the same record and give the same answers, and
its connected members would be a minority. The clusters resume when that node returns, or is replaced or revoked. The changelog's first upgrade
step avoids the state. The [checker's part](verify-fails-on-counts-of-earlier-release.md) is fixed.

| Rejected (on paper) | Why |
|---|---|
| The estimate in the record of 0.3.0 | It [can be too low](../member-counts.md) |
| Counting the silent devices in no cluster until they ask again | They may have committed that epoch as members. In this run, one cluster had its majority on the absent node, and its minority would have trained |
| A new partition | It must carry the silent members' counts for the same reason |

**Test.** `test_an_upgrade_with_absent_devices_pauses_a_small_cluster_until_they_return` in `tests/clustering/test_member_counts.py`
asserts this limit for both choices of the absent devices.
