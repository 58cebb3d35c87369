# Lone columns of export stayed positive

A lead of an independent test of the import. `GG (kWh)`, `Rücklieferung` and `Received (kWh)` became
consumption.

**Cause.** Channel codes were ignored in headers, and the two words were unknown.

**Fix.** `Rücklieferung` is export. A code, or a word that may mean export, is refused.

**Cost.** Such a column of consumption needs `--value-column`.

**Still open.** A meter's only channel is added, with a note, if its name is an unknown code such as `E`.
Refusing every unknown name would also refuse channels such as `1` or `Main`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
