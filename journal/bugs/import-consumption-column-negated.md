# A consumption column was negated

Found by an independent test of the fixes to the import and the clients
(`import_consumption_column_negated`). `Consumption B1` and `Injection moulding` became negative load.

**Cause.** [Negating a lone export column](import-export-gets-wrong-sign.md) trusted any export word.

**Fix.** The header must consist only of export and neutral words. `B1` is no direction there, and other
mixtures need a flag.

**Test.** `test_a_lone_column_keeps_its_unit_and_sign` in `tests/readings/test_import_evidence.py`.
