# 24:00 in a workbook depended on the row order

Found by an independent test of the second fixes to the import
(`import_xlsx_midnight_depends_on_row_order`). A time column was refused if 24:00 was its first cell, or
followed another.

**Cause.** [The narrower rule](import-xlsx-1900-date-becomes-time.md) looked only at the preceding cell.

**Fix.** Any time cell in the column counts.

**Test.** `test_a_workbook_keeps_a_first_row_at_midnight` in `tests/readings/test_import_evidence.py`.
