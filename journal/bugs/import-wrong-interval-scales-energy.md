# Energy was converted with the wrong interval

Found by an independent test of the import (`import_wrong_interval_scales_energy`). A peak register of
one hour a day was 24 times too low, half a day after a change of interval 4 times too low, and an
hourly column beside a 15-minute one 4 times too high.

**Cause.** Each channel was measured alone, a new interval applied only after 12 equal distances, and
other meters' rows counted as this one's.

**Fix.** One timeline per meter decides. Between two runs, the coarser interval extends only as far as
the rows stay on its grid. Empty cells in other meters' rows are no evidence; in a meter's own rows they
contradict the values, which is refused. A first version required one run of 12 distances, and 2 of
3,000 random exports with gaps had none, so shorter runs now add up.

**Test.** `test_an_interval_changes_beside_gaps` in `tests/readings/test_import_evidence.py`.
