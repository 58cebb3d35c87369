# A column that started late was dropped

Found by an independent test of the import (`import_late_export_column_dropped`). An export column that
was empty in the first 2 MiB was unused, so a solar site read 0 kW while it exported.

**Cause.** Column roles came from a sample of the first chunk.

**Fix.** Each column's sample comes from the whole table. That costs one more pass over every file.

**Test.** `test_a_column_that_is_empty_in_the_first_chunk_is_used` in
`tests/readings/test_import_cells.py`.
