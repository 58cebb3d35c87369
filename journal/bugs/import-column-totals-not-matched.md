# Energy below the totals of two columns was read as kW

Found by an independent test of the import (`import_column_totals_not_matched`). `Import;Export` below
their totals in kWh gave a quarter of the load.

**Cause.** A total was refused only if it equaled the sum of all columns.

**Fix.** The comparison is deleted. Above a header without a unit, an amount in any unit but kW is
refused.

**Cost.** kW below `Total (kWh);3500` or `Rated power;2 MW` needs `--unit`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
