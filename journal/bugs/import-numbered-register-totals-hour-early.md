# Register totals in H1 to H24 were an hour early

Found by an independent test of the import (`import_numbered_register_totals_hour_early`). With
`--register-totals`, every load was one hour early.

**Cause.** Numbered columns were always labeled by their start, which is the same for energy but not for
a total.

**Fix.** Columns numbered from 1 are ends, and `--interval-label` applies to them.

**Test.** `test_a_numbered_total_belongs_to_the_end_of_its_hour` in
`tests/readings/test_import_evidence.py`.
