# An unclosed quote dropped the following rows

Found by an independent test of the import (`import_open_quote_drops_rows`). Two and a half of three
meters were missing, with "no findings".

**Cause.** PyArrow takes the rest of its block as one cell.

**Fix.** A quoted cell with a line break must be closed at the end of a cell, and must not contain a
line with the table's number of cells. Otherwise the error names the line. This also covers a fleet's
own CSV files.

A first version searched every block with a regular expression, which made quoted files 13 times
slower to read. A block whose quotes are paired within their lines now skips that search.

**Test.** `test_an_unclosed_quote_names_its_line` in `tests/readings/test_import_cells.py`.
