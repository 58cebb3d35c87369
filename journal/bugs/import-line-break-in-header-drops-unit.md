# A wrapped header lost its unit

Found by an independent test of the import (`import_line_break_in_header_drops_unit`). `Load`, a line
break and `(MW)` in one quoted cell gave loads 1,000 times too low.

**Cause.** The header search read lines, not CSV rows. Blocks of data were cut at lines as well, so a
block could end inside a cell.

**Fix.** `quoted_cells.py` finds the quoted cells with line breaks, for the header and for block
boundaries.

**Test.** `test_wrapped_headers_and_title_lines` in `tests/readings/test_import_cells.py`.
