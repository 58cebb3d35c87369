# Exported power was imported as consumption

Found by an independent test of the import (`import_export_gets_wrong_sign`). A signed export column,
and an export column without an import column, gave positive load.

**Cause.** An export was negated whatever its sign, and a lone column's direction was never looked up.

**Fix.** A lone export column is negative load. An export whose values add up to less than zero is
refused, because an idle inverter's own consumption looks the same. A lone column named as generation is
refused too: `Production` can also be a factory's load.

**Test.** `test_ambiguous_channels_need_a_flag` in `tests/readings/test_import_evidence.py`.
