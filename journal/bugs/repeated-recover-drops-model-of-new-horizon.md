# A repeated recovery dropped the model of a new horizon

Found by an independent test of the operator's tools (`repeated_recover_drops_model_of_new_horizon`). It
reported that no model survived, although the disks that the first run had lacked held it.

**Cause.** The first run's unused generation had the highest epoch, so its clusters and policy were
continued. An [earlier fix](repeated-recover-keeps-older-model.md) chose only the model again.

**Fix.** A generation without versions gives way to any disk that is ahead of its source epoch. The
result is that of one recovery from all disks.

**Test.** `test_a_repeated_recovery_continues_the_newest_disk` in
`tests/admin/test_recovered_models.py`.
