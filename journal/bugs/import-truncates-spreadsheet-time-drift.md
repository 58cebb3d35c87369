# A time just before its step fell into the previous one

Found by an independent test of the import (`import_truncates_spreadsheet_time_drift`). A third of the
rows that a script had converted from day numbers were one step early.

**Cause.** Fractions of a second were rounded only in workbooks.

**Fix.** The import rounds every timestamp.

**Test.** `test_a_time_is_rounded_to_seconds` in `tests/readings/test_import_evidence.py`.
