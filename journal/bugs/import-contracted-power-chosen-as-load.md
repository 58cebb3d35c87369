# A contracted power was chosen over the load

A lead of an independent test of the import, reproduced by the test below. `Contracted power (kW)` was
imported, and the column `P` was left unused.

**Cause.** One word for load, or a unit, ruled out every other column of numbers.

**Fix.** Only an [exact name](import-subtracts-capacity-or-gross-generation.md) does, and not if its
column is constant while another varies.

**Cost.** A load with an unknown word in its name needs `--value-column` beside a column of unknown
numbers.

**Test.** `test_an_inexact_name_needs_a_flag` in `tests/readings/test_import_exact_names.py`.
