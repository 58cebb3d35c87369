# After `recover`, `export` wrote an old model as a former cluster's newest

**Found by** an independent test of the operator's tools: `export_hides_lost_rounds_after_recover`.

**Symptom.** All witnesses of rounds 5 to 7 were lost. After `recover`, `export --cluster c1` wrote round 4 and exited 0.

**Cause.** The first record of a generation listed no final rounds, so later ones took them from the surviving versions.
`export --data-dir` ignored that list altogether.

**Fix.** `recover` lists the rounds of the former heads, and keeps the earlier entries. `export --data-dir` warns of a missing last round.

**Cost.** If such a round is lost, blank nodes are unready until all voters have answered one round, as for any lost round.

**Test.** `test_export_reports_the_last_round_that_a_recovery_lacks` in `tests/admin/test_recovered_models.py`.
