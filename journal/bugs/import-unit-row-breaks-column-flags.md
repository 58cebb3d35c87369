# A row of units broke the column flags

Found by an independent test of the later import fixes (`import_unit_row_breaks_column_flags`).
`--value-column P` was refused.

**Cause.** Merging the row renames `P` to `P (kW)`.

**Fix.** A flag may omit that suffix.

**Test.** `test_a_flag_names_a_column_without_its_row_of_units` in
`tests/readings/test_import_evidence.py`.
