# Ditto marks merged rows

Found by an independent test of the fixes to the import and the clients
(`import_quotes_in_adjacent_rows_merge_rows`). Lone quotes before the last column dropped every second
row.

**Cause.** [The check for unclosed quotes](import-open-quote-drops-rows.md) counted the last line's
cells only up to the closing quote.

**Fix.** It counts the whole line.

**Test.** `test_ditto_marks_before_the_last_column_are_refused` in
`tests/readings/test_import_cells.py`.
