# Freed disks did not end `no quorum`

**Found by** an independent test of rounds (`freed_disks_do_not_wake_proposer`).

**Symptom.** All nodes were ready, but the fleet stayed paused for 96 s on `stream` and 232 s on `dtls`.

**Cause.** A round request only makes a round due. Here it was due already, and the root was in its backoff between censuses.

**Fix.** After a census without a quorum, a device whose disk recovers counts as a joining one, of which a sample wakes the root.

**Rejected** on paper: ending the pause at every round request. Devices repeat theirs in each wave, so a minority would never back off.

**Cost.** At most one more wake of the root per recovery, and only without a quorum.

**Test.** `test_freed_disks_restore_the_quorum_soon`.
