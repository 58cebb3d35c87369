# A workbook lost its 24:00 column

Found by an independent test of the import (`import_xlsx_midnight_column_dropped`). The last interval of
every day was missing.

**Cause.** A time cell holds 24:00 as the number 1, which is read as a date in 1900.

**Fix.** That date is written as 24:00. An unused column of numbers is now a finding.

**Test.** `test_a_workbook_keeps_its_column_of_midnight` in `tests/readings/test_import_evidence.py`.
