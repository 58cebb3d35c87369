# After `recover`, a frozen cluster excludes its lost members that have drifted

**Found by** an independent test of freezes: `recover_excludes_lost_members_of_frozen_cluster`.

**Symptom.** 10 of 14 members returned on an empty disk, and trained a new chain without a resume.

**Cause.** The first epoch labels only its roster. Other devices join as new ones, and a frozen cluster keeps no new outlier.

**Fix.** The member table keeps the former cluster of each lost device, under a label that counts it nowhere. It returns
there as a member; see [locked clusters](../locked-clusters.md).

**Test.** `tests/admin/test_recovered_membership.py`.
