# A date in 1900 became a time

Found by an independent test of the fixes to the import and the clients
(`import_xlsx_1900_date_becomes_time`). A placeholder row stopped the import.

**Cause.** [Restoring 24:00](import-xlsx-midnight-column-dropped.md) applied to every cell with that
date.

**Fix.** It applies only to midnight, after a time cell in the same row or column.

**Test.** `test_a_workbook_row_of_1900_is_set_aside` in `tests/readings/test_import_evidence.py`.
