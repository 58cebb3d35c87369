# An export title above a wide table gave positive loads

A lead of an independent test of the import. `Active export (kW)` above columns of meters or of times gave
only a note.

**Cause.** Only a table with one value column was refused, because no flag negates the others.

**Fix.** All are refused, also for an inexact title such as `Feeder export (kW)`. The message names the
edit. It does not advise deleting the title, which may hold the unit.

**Cost.** Such a file must be edited.

**Test.** `test_an_export_title_above_columns_of_meters_is_refused` in
`tests/readings/test_import_ground_truth.py`.
