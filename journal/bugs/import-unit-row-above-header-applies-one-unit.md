# A row of units above the header gave all columns one unit

Found by an independent test of the import (`import_unit_row_above_header_applies_one_unit`). Meters
were up to 1,000 times off.

**Cause.** Each title line yielded one unit, whatever others it named.

**Fix.** A line with the table's cell count and different units is merged into the header, as one below
it is. Other lines with two units need `--unit`.

**Test.** `test_a_stated_unit_or_direction_applies` in `tests/readings/test_import_evidence.py`.
