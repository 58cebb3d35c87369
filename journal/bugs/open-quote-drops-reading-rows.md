# An unclosed quote hid the rest of a reading file

Found by an independent test of the clients (`open_quote_drops_reading_rows`). The forecast origin
stayed 10 days behind, and nothing named the file.

**Cause.** The same as [in the import](import-open-quote-drops-rows.md).

**Fix.** The shared reader refuses the file, and the device's `reason` names the line.

**Test.** `test_an_unclosed_quote_names_its_line` in `tests/readings/test_import_cells.py`.
