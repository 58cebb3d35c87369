# A row number became a meter

Found by an independent test of the import (`import_row_number_becomes_meter`). `id,timestamp,power_kw`
gave 384 meters with one reading each.

**Cause.** Any column `id` was the meter.

**Fix.** It is refused if no value repeats while the times differ.

**Test.** `test_row_numbers_are_no_meters` in `tests/readings/test_import_evidence.py`.
