# `W/C` in a title became the unit

Found by an independent test of the second fixes to the import
(`import_title_abbreviation_read_as_unit`). So did `Customer,Watts`. Loads were 1,000 times too low.

**Cause.** [The rules for `Wh/15min` and `Watts`](import-stated-watts-read-as-kilowatts.md) also applied
to title lines and to the single letter.

**Fix.** The first applies only to headers and unit cells, and not to W. `Watts` after other text needs
`--unit`.
So does a symbol in a title that follows any word but a quantity, as in `Load profile for Watts substation`.

**Test.** `test_a_lone_column_keeps_its_unit_and_sign` in `tests/readings/test_import_evidence.py`.
