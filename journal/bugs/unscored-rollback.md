# A rollback stayed pending if no member could score it

**Found by** an independent test of the operator's tools, as a suspicion without a script. The simulator confirmed it.

**Symptom.** While no member had enough history, `fleet rollback` never finished, and the cluster kept the withdrawn model.

**Cause.** Any model other than the head's needed a validation loss, although no loss can reject a rollback.

**Fix.** If a validation on all members gives no loss, a rollback commits without one.

**Cost.** That version has no `validation_loss`.

**Test.** `tests/rounds/test_unscored_rollback.py`.
