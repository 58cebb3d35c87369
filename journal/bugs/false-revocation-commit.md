# `revoke` reported a commit that had not happened

**Found by** an independent test of the fixes for keys and recovery: `revoke_reports_false_commit`.

**Symptom.** Without a quorum, the command printed that an epoch had committed the revocation, and omitted its warning.

**Cause.** It accepted any node's roster without revoked devices, also one from before the device's admission.

**Fix.** That roster must belong to an epoch above all that the reached nodes had before the command. Otherwise the
command warns.

**Cost.** Revoking a device that never joined takes 3 s and may print a warning.

**Test.** `test_a_roster_from_before_the_admission_does_not_confirm_a_revocation` in
`tests/operations/test_discarded_branches.py`.
