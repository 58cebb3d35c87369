# `up --rounds` never ended after a revocation

**Found by.** An independent test of the operator's tools, with the script `up_never_finishes_after_revocation`, and in
a browser.

**Symptom.** With 1 of 40 devices revoked, `up --rounds 25` still ran at round 141. Reports counted and drew revoked
devices, and a revoked node made `up` exit 2.

**Cause.** The observer took each row of the fleet directory for a member, and waited for a device that never starts.

**Fix.** Members are the newest decided roster, plus running devices that have not been in one. Exit code 5 of a node is
no failure. The links of the fleet directory were the same mistake: a device that seems isolated but serves later
versions now counts as connected.

**Rejected.** The roster alone, which would hide an enrolled device that never joins.

**Cost.** None.

**Test.** tests/launcher/test_fleet_changes.py and tests/report/test_observer.py.
