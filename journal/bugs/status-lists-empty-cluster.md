# `status` listed a cluster without members

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** After the revocation of all its members, a cluster stayed in the table, with an unknown count of serving
devices. That lasted until a later epoch dropped it, which none did during a freeze.

**Cause.** The table had a row for each entry of the epoch record.

**Fix.** The table omits a cluster without members that no device reports, as the dashboard does. `--json` still has the
whole record.

**Cost.** None.

**Test.** `test_status_omits_a_cluster_without_members` in `tests/launcher/test_fleet_changes.py`.
