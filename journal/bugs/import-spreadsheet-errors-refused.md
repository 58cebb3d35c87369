# Some spreadsheet errors were refused

Found by an independent test of the import (`import_spreadsheet_errors_refused`). `#NAME?` and `#WERT!`
stopped the import, although the manual calls them gaps.

**Cause.** A list held 5 English error values.

**Fix.** They are recognized by their form in any language.

**Test.** `test_spreadsheet_errors_are_gaps` in `tests/readings/test_import_cells.py`.
