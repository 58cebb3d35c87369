# A failed rollback made `recover` restore a withdrawn model

**Found by** an independent test of the operator's tools: `failed_rollback_makes_recover_restore_withdrawn_model`.

**Symptom.** A rollback committed, and a second one named a wrong version. The head's model was lost, and `recover` took the
withdrawn one from an older disk.

**Cause.** A new rollback removes the finished one from the policy, and `recover` consulted only the policy.

**Fix.** If the head's model is lost, `recover` considers every signed rollback of the cluster, newest first, also under a former
identifier. It skips those that a disk records as failed. A model that an older disk shows to precede the rollback yields to its target.
A further independent test found that two rollbacks to one version compared equal, so a disk must also know the later one's change.

**Cost.** A failed rollback counts as committed if a later one erased its outcome on every surviving disk. Its target can then be
selected, but only if the head's model is lost. The disks are the same as after a committed one, so the safer reading applies
(`test_a_rollback_that_failed_twice_selects_no_model` is an expected failure).

**Test.** `tests/admin/test_displaced_rollbacks.py`.
