# A multiplier was ignored, and a region became the unit

Found by a search for other guesses of the import. `Load (1000 kW)` was read as
kW, and a column `Region` with the cell `MW` multiplied loads by 1,000.

**Cause.** A number beside a header's symbol was ignored. Any column of bare symbols held units.

**Fix.** Both need `--unit`, unless the column's header says that it holds units.

**Cost.** A header such as `Pump (5 kW)` needs `--unit`.

**Test.** `test_an_inexact_name_needs_a_flag` in `tests/readings/test_import_exact_names.py`.
