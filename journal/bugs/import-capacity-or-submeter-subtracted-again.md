# A capacity or a submeter was subtracted from consumption

Found by an independent test of the import (`import_capacity_or_submeter_subtracted_again`). A constant
`PV (kW)`, or `Production consumption (kW)`, lowered every load.

**Cause.** Any name of generation beside plain consumption was subtracted, and a unit exempted a constant
column from the check for attributes.

**Fix.** Generation needs its flag, except as the channel code `GG`. A constant export column with a unit
is refused too.
A header of one word, such as `Export (kW)`, stays exempt.

**Cost.** `Consumption` beside `Generation` needs `--subtract-column` or `--subtract-channel`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
