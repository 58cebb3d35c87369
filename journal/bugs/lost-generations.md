# A recovery could number below a lost generation

**Found by** an independent test of the operator's tools, and a review of the journal (N18):
`rejoin_refused_after_documented_restore`.

**Symptom.** Without `generations.json`, which the documented backup omits, `--rejoin` took an earlier disk for another
fleet's. A further recovery could start below two lost generations.

**Cause.** Only that file listed the generations. The clock term, in milliseconds, needed 31 years to overtake one of
them.

**Fix.** The registry lists them too, and the two lists are merged. The clock term counts microseconds since 2026, so it
overtakes a generation in 12 days.

**Limit.** If both lists and all disks of k generations are lost within 12 × (k − 1) days, nothing records their
numbers. The random cluster identifiers still keep the names unique.

**Cost.** Versions after a recovery have 14 or 15 digits.

**Test.** `test_recovery_needs_neither_the_node_directories_nor_the_generations_file` in
`tests/admin/test_stale_state.py`.
