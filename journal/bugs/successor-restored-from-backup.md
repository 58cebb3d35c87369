# A successor that was restored from a backup

**Found by** an independent test of the witness fixes: `restored_successor_is_ready_without_versions`.

**Symptom.** A successor that was restored from a backup from before its naming was ready without its versions until the next round.

**Cause.** A booted device assumed that it could lack only versions newer than its disk. A successor is named for older ones.
Both the start of its pass and the recent half of the witness filter relied on that.

**Fix.** The first pass of a boot starts at version 0. A list of witnesses that gains a successor counts as recent for 8 epochs.

**Cost.** That pass sends one request per 2,048 held versions or 16 lists of witnesses. It fetches no model twice.

**Tests.** `test_a_successor_that_is_restored_from_an_earlier_backup_fetches_its_versions` and
`test_the_recent_witness_filter_has_a_new_successor_of_an_old_version` in `tests/rounds/test_replica_replacement.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
