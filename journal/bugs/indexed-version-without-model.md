# After a failed write, the index claimed versions that the store lacked

**Found by** an independent test of disk replacement, `successor_claims_version_without_model.py`. After a temporarily
full disk, two saved versions stayed on one node while all nodes were ready. Replacing that node's disk lost them.

**Cause.** A failed batch's index and witness rows were retried, but its version, loss and model rows were rebuilt from
the queued states. If a newer state had replaced the one with the version, before, during or after the write, those rows
could be dropped. The index claimed the version, so no restoration fetched it.

**Fix.** `WitnessArchive.extend_batch` repeats all archive rows until a batch succeeds. Requeueing the replaced states was
rejected, because their count is capped.

**Cost.** While writes fail, memory and the retried batch grow by one model per version. The first successful write needs
space for all of them.

**Stores that were already affected.** An index of an earlier format is checked once, at the start. A version without its record
or model leaves the index, together with its witness rows, so the comparison finds it missing. That start reads every archived model.
The test is `test_an_earlier_index_stops_claiming_versions_that_the_store_lacks` in `tests/rounds/test_replica_replacement.py`.

**Test.** `test_a_version_of_a_failed_write_is_stored_after_its_state_is_replaced` in `tests/host/test_group_commit.py`.
