# A description negated a meter's load

Found by an independent test of the later import fixes (`import_description_negates_load`). The cell was
`Production hall (kW)`.

**Cause.** [The fix for export rows](import-export-read-type-keeps-sign.md) took any outflow word beside
a unit for a channel.

**Fix.** Only a cell that names nothing but export is one. Others need a flag.

**Test.** `test_a_description_is_no_export_channel` in `tests/readings/test_import_evidence.py`.
