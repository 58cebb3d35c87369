# A file of export rows became consumption

Found by an independent test of the import (`import_export_read_type_keeps_sign`). Its rows had the type
`Active Export Interval (kW)`.

**Cause.** A column of unknown name was a channel only if one file had both directions.

**Fix.** An export or generation with a unit is a channel too. A column that says only `Export` needs a
flag.

**Test.** `test_a_stated_unit_or_direction_applies` in `tests/readings/test_import_evidence.py`.
