# A valid cell with a line break was refused

Found by an independent test of the fixes to the import and the clients
(`closed_multiline_cell_refused`). A quoted two-line address made the import and a node refuse the file.

**Cause.** [The check for unclosed quotes](import-open-quote-drops-rows.md) took any line with a digit
and the right number of commas for a row.

**Fix.** The line must also have a date or time in the same column as the row that opens the quote.

**Test.** `test_closed_quotes_lose_no_row` in `tests/readings/test_import_cells.py`.
