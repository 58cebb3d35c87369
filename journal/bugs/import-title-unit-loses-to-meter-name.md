# A title's unit lost to the end of a name

Found by an independent test of the later fixes (`import_title_unit_loses_to_meter_name`). Under `Load
profile kW`, the column `Feeder W` was read in watts.

**Cause.** [The stricter rule for titles](import-title-abbreviation-read-as-unit.md) made this one
uncertain, and uncertain titles were not compared.

**Fix.** Without a certain title they are, and a difference needs `--unit`.

**Test.** `test_a_name_beside_a_title_is_no_unit` in `tests/readings/test_import_evidence.py`.
