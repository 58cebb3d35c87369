# Absent sensors without history stopped a cluster's training

**Found by.** An independent test of the core, with `absent_new_sensors_stop_training`.

**Symptom.** 8 of 128 members had history, and all 8 sent their update. Once 8 new sensors were absent, each round
ended with "too few updates: 8 received, 9 required".

**Cause.** `count_eligible_members` presumed that every absent member has history.

**Fix.** The proposer subtracts the absent members that the record lists as provisional, which have never reported a
signature. The count stays at or above that of the eligible members that answered, and the cluster's majority is unchanged.

**Cost.** An elected aggregator does not know who is absent. Where this rule decides, `cluster-aggregators` repeats the
collect wave on the shared tree.

**Test.** `test_only_absent_members_with_history_count_toward_the_required_updates` in
`tests/rounds/test_members_without_history.py`.
