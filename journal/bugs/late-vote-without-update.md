# An epoch had no version after one slow write on most members

**Found by** the rolling upgrade test on an oversubscribed machine. It probably explains the skipped clusters with slow disks on 40 machines, and rare failures of `skipped_versions.py`; neither was run again.

**Symptom.** 9 of 10 devices answered a collect wave, and 5 had trained. The epoch committed with `too few updates`, and the wave was not repeated.

**Cause.** A device whose write exceeded the write timeout stopped waiting for it, and skipped its training. If the write then ended before the replies of its children, its answer had its vote and counted it as a member,
without an update. Its disk was healthy again by then, so it reported no slow disk either. The cluster thus had its majority, and neither rule for repeating a wave applied.

**Fix.** A vote that arrives before the device has answered returns its task to `WORKING`.

**Cost.** Such a device delays the wave by its training. Nodes of release 0.5.0 keep the fault, so an upgrade from it can still lose an epoch on disks that take over 0.15 s.

**Test.** `test_a_member_whose_late_vote_is_counted_has_trained` in `tests/simulator/test_disk_faults.py`.
