# A meter of the type `Electricity export` became consumption

Found by an independent test of the import (`import_inexact_export_type_becomes_consumption`). Its loads
had the wrong sign, without a message.

**Cause.** A cell with an unknown word was neither applied nor refused.

**Fix.** Exact types are applied. Any other cell with a word for export is refused, unless its header or
words show a name, a tariff or a status; then a note quotes it. A title that states export above one
undirected column is refused too.

**Cost.** A type such as `Residential with PV` needs `--ignore-column`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
