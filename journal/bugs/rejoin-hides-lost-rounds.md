# After `recover --rejoin`, `export` hid the lost rounds of a former chain

**Found by** an independent test of the operator's tools: `rejoin_hides_lost_rounds`.

**Symptom.** A rejoined disk had committed round 8, but witnessed none after 3. `export --cluster c1` wrote round 3 and exited 0.

**Cause.** The conversion retired the disk's epoch, and nothing passed on its heads and final rounds.

**Fix.** Each conversion writes them to the witness index in the same transaction, except those of a superseded chain. The node reports
them in collect waves, also if it is no witness, until the record's final rounds include them.

**Cost.** If such a round is lost, blank nodes are unready until all voters have answered one round, as for any lost round.

**Test.** `test_export_reports_the_last_round_that_only_a_rejoined_disk_knows` in `tests/admin/test_recovered_models.py`.
