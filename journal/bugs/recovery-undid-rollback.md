# A recovery froze the model that was rolled back

**Found by** an independent test of the operator's tools: `recover_undoes_rollback_of_frozen_cluster`.

**Symptom.** With backups from before a rollback and one newer disk of another cluster, the cluster served the withdrawn
model.

**Cause.** The head's model was looked up only on the disk that held the head, and the highest stored version came next.

**Fix.** It is looked up on every disk. If it is lost, a committed rollback takes precedence over the disks that do not
know of it.

**Cost.** None.

**Test.** `tests/admin/test_recovered_models.py`.
