# After `recover`, a frozen cluster excludes its lost members that have drifted (open)

**Found by** an independent test of freezes: `recover_excludes_lost_members_of_frozen_cluster`.

**Symptom.** 10 of 14 members returned on an empty disk, and trained a new chain without a resume.

**Cause.** The first epoch labels only its roster. Other devices join as new ones, and a frozen cluster keeps no new outlier.

**Fix.** None was tried. A label means that the cluster counts the device, so the former cluster of an uncounted device needs a
change of the protocol and of the stored epoch.

**Test.** `tests/admin/test_recovered_membership.py`, a strict `xfail`.
