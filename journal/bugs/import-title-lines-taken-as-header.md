# A title line was taken as the header

Found by an independent test of the import (`import_title_lines_taken_as_header`). A file with the title
line `Beginn;13.01.2025` was refused as malformed.

**Cause.** A header is followed by a date and a number, and `13.01.2025` counted as both.

**Fix.** A date does not count as the number.

**Test.** `test_wrapped_headers_and_title_lines` in `tests/readings/test_import_cells.py`.
