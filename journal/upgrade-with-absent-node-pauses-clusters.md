# An upgrade in a partition's epoch keeps the counts of release 0.3.0

Found by an independent test of the rounds (`upgrade_with_absent_node_pauses_clusters`). A fleet of
0.3.0 was killed just after its first partition, and one of its 5 nodes stayed down after the upgrade.
Seven of 8 clusters paused.

**Cause (inferred).** Release 0.3.0 did not record which cluster a device chose, so each absent one
counts in all.

**Not fixable afterwards.** Only the absent disks hold those choices, and a count must never be too low.
The clusters resume when that node returns, or is replaced or revoked. The changelog's first upgrade
step avoids the state. The [checker's part](verify-fails-on-counts-of-earlier-release.md) is fixed.
