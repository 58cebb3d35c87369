# A date in a title was taken as a total

Found by an independent test of the import (`import_dated_total_title_loses_unit`). Values below `Total
consumption (kWh) 13.01.2025` were read as kW.

**Cause.** The date matched the pattern of an amount, whose unit was ignored.

**Fix.** The unit of an amount is [no longer ignored](import-column-totals-not-matched.md), so the file is
refused whatever the number means.

**Cost.** Such a title needs `--unit`.

**Test.** `test_an_inexact_unit_needs_the_flag` in `tests/readings/test_import_exact_names.py`.
