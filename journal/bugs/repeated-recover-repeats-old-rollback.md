# A repeated recovery repeated a finished rollback

Found by an independent test of the operator's tools (`repeated_recover_repeats_old_rollback`). A frozen
cluster returned to the rollback's target.

**Cause.** The first run had only a disk from before the rollback, and recorded it as pending.

**Fix.** That of [the dropped model](repeated-recover-drops-model-of-new-horizon.md).

**Test.** `test_a_repeated_recovery_continues_the_newest_disk` in
`tests/admin/test_recovered_models.py`.
