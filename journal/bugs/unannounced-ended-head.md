# An ended cluster's unannounced last version was neither listed nor exported

**Found by** a review of the fix for `lost_announcement_hides_saved_version`. It has no script.

**Symptom.** The witnesses missed the announcement of a save, the cluster ended, and one witness never returned. The version stayed
unlisted. Once that witness was revoked, `export --all` exited 0 without it.

**Causes.** The listing required all named witnesses, also revoked ones. And `export` let a version without known witnesses close a
gap, but did not write it; for a former cluster it did not ask for such versions.

**Fix.** Any 3 named devices that hold the version suffice, successors included. `export` writes every committed version that is
no longer a head, as it does from a data directory.

**Cost.** With fewer than 3 connected holders, `/v1/versions` lists it only with `include_unsaved`, until a revocation or 16 rounds of
absence bring a successor. The 3 holders may share a failure domain. In a fleet with former clusters, `export` asks each node twice.

**Tests.** `test_an_ended_head_is_listed_once_a_successor_replaces_its_absent_witness` in `rounds/test_missed_announcements.py`, which went with [that mechanism](../recorded-holders.md), and
`test_export_writes_an_unannounced_version_unless_it_is_a_head` in `tests/operations/test_client_results.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
