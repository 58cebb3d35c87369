# A column flag was omitted for a file with another header

Found by an independent test of the import (`import_absent_column_flag_skips_renamed_column`). With
`--ignore-column "Generation (kW)"`, a second file's `Generation (kWh)` was subtracted.

**Cause.** A file without the column of a flag was read without the flag, and the search for a renamed
column was incomplete.

**Fix.** That rule is deleted. Every file must have the column, and the refusal names the flag.

**Cost.** Files that need a column flag must have that header in common.

**Test.** `test_a_flag_must_name_a_column_of_every_file` in `tests/readings/test_import_ground_truth.py`.
