# Disk replacements lost a recovered cluster's model

**Found by** an independent test of `recover`, as a lead, and then reproduced on real nodes:
`disk_replacement_loses_recovered_model`.

**Symptom.** No member of a frozen cluster was among the voters after `recover`. The voters' disks were replaced one at a time, with
`/readyz` at 200 on all running nodes in between. The members then returned, and never served a version.

**Cause.** `recover` writes each chain's first model to the voters' disks only. Round 0 has no witnesses, so a blank disk did not fetch it.

**Fix.** While a head is at round 0, every device requests its model at each commit until it has it, and stores it. A new disk
thus asks before it is confirmed.

**Rejected.** Unreadiness until the model has arrived: if it is lost, no node would ever be ready.

**Cost.** After `recover`, each rejoining device fetches and stores one model per cluster that has no version yet.

**Test.** `test_the_recovered_model_of_absent_members_survives_disk_replacements` in `tests/rounds/test_head_recovery.py`.
