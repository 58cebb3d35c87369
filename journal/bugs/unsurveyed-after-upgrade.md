# After an upgrade, devices that had missed the survey counted in every cluster

**Found by** an independent review of the tests that the exact member counts had removed. It has no script.

**Symptom.** A fleet of release 0.3.0 stops in a partition's epoch, and 15 unlabeled devices had missed its survey. While they stayed absent,
clusters of 10 and 75 members had counts of 25 and 85, and the first was paused (simulated).

**Cause.** The bound from the record's `unsurveyed` field was deleted together with the estimates, although stored records still need it.

**Fix.** Those devices count at most as the members that the record carried over. That now needs no roll call. As in release 0.3.0, only the
proposer that saw the record knows the bound, so a failover before the others are confirmed leaves the higher count until they return.

Since the [complete table](../complete-member-table.md), they become uncounted after a first partition, and keep the higher count after a later one.

**Cost.** None for other records.

**Tests.** `test_a_partition_of_release_0_3_with_unsurveyed_devices_gets_exact_counts` in `tests/simulator/test_partition_counts.py`, and
`test_devices_that_missed_the_survey_do_not_keep_a_count_high` in `tests/clustering/test_member_counts.py`.
