# `Load kW` hid the export beside it

A lead of an independent test of the import. `Export kW` was left unused.

**Cause.** The fleet format's own header `load_kw` took precedence over every other column.

**Fix.** It has no precedence over a column that may be export or generation.

**Cost.** Such a file needs `--value-column` or `--subtract-column`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
