# `kW-hr` was read as kW

Found by an independent test of the import (`import_kw_hr_read_as_kw`). Loads of 15 minutes were 4 times
too low, and `Whr` was no unit.

**Cause.** Only a single `h` joined the symbol.

**Fix.** `hr` and `hours` do too, unless `ending` or `beginning` follows.

**Test.** `test_a_stated_unit_or_direction_applies` in `tests/readings/test_import_evidence.py`.
