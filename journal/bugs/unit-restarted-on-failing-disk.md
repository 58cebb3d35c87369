# The systemd unit reread a failing disk every 2 s

Found by a review of the unit against the manual, which says to rescue such a disk.

**Cause.** The unit restarted after exit code 3, and each start verifies both stores.

**Fix.** `RestartPreventExitStatus` includes 3. systemd 252 has no back-off by exit code.

**Test.** The last test of `tests/operations/test_alert_rules.py`, which reads the unit. It was not run under systemd.

**Cost.** After a repair of the disk, its space or its permissions, the operator must start the unit.
