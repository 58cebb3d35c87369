# A column `Meter export` was negated

A lead of an independent test of the import. `Meter export (kW)` and `Lastgang Export (kW)` became
negative load, although they may name the file.

**Cause.** Each of their words is known, so they were exact.

**Fix.** As the only value column, they are refused.

**Cost.** They need `--subtract-column` or `--value-column`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
