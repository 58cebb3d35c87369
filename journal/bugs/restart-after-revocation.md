# A restart after a revocation lost the quorum

**Found by** an independent test of the operator's tools: `restart_after_revocation_loses_quorum`.

**Symptom.** After 9 of 30 devices were revoked and all nodes restarted before the next round, 21 voters were present
and 23 required.

**Cause.** A revocation started no epoch, so the roster kept the devices for up to a round interval.

**Fix.** A proposer starts an early round while its head's roster has a revoked device.

**Rejected.** Leaving revoked devices out of the quorum before an epoch has removed them. A side that lacks the change
still counts them, so two quorums could share only an old disk. Revoking over a quarter of a stopped fleet therefore
still needs `recover`.

**Cost.** One round per command, within the token bucket on field links.

**Test.** `test_a_revocation_is_committed_before_the_next_round_is_due` in `tests/simulator/test_replacements.py`.
