# Net export was imported as consumption

Found by an independent test of the clients (`import_net_export_read_as_consumption`). `Net export (kW)`
kept its positive sign.

**Cause.** The word "net" cancelled every direction, so the name looked like that of a signed load.

**Fix.** A name with any word for export or generation is refused unless it is an [exact
name](import-subtracts-capacity-or-gross-generation.md).

**Cost.** A signed column `Import/Export` needs `--value-column`.

**Test.** `test_an_inexact_name_needs_a_flag` in `tests/readings/test_import_exact_names.py`.
