# A recovery made an unacknowledged version count as saved

**Found by** an independent test of [acknowledged saves](../acknowledged-saves.md) on real nodes.

**Symptom.** A blackout came after one holder had stored a commit. After `recover`, `recover --rejoin` or `recover --destroyed`, the nodes listed that version
with 3 witnesses, although the intact disk of a witness did not have it.

**Cause.** Two paths added a round without marking it as unsaved.

- `promote_candidates` wrote no entry in `host/unsaved`, so its node acknowledged the round for all holders.
- A returning disk raised a former cluster's final round, and the record did not list the further rounds in `unsaved_rounds`.

A repair that loses the row `host/unsaved` had the effect of the first path, which a unit test showed.

**Fix.** `promote_candidates` uses the ledger. From level 2, the rounds by which a record raises a final round begin as unsaved.
A node rebuilds a lost row from its salvaged head.

**Cost.** A replica lists those rounds only once a node that knew them to be saved has reported them, at 32 rounds per chain and epoch. `export` has them meanwhile.

**Tests.** `test_a_recovery_saves_a_candidate_that_another_disk_proves` and tests/archive/test_save_ledger.py.
