# `recover` undid a conflicting branch's revocation

**Found by** an independent test of the fixes for keys and recovery: `recover_undoes_branch_revocation`.

**Symptom.** The state directory knew the revocation, but no survivor did. The revoked device joined the new generation
and trained.

**Cause.** The conversion wrote the registry's chain of changes to each disk, but not its branch revocations.

**Fix.** It writes both, also with `--rejoin`.

**Cost.** None.

**Test.** `test_a_recovery_keeps_a_branch_revocation_that_no_survivor_has` in
`tests/operations/test_discarded_branches.py`.
