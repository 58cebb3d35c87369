# Watts in most headers were read as kilowatts

Suspected by an independent test of the import. The columns `F1_W,F2_W,F3` were imported 1,000 times too
high.

**Cause.** A final W counted as a unit only if every header had a unit, because it can stand for west.

**Fix.** If over half of the headers have it, the file needs `--unit`.

**Test.** `test_a_symbol_that_may_be_a_name_needs_the_unit` in `tests/readings/test_import_evidence.py`.
