# A title about another quantity set the unit

A lead of an independent test of the import. `Energy is billed in MWh` and `Transformer power (MW)` scaled
all loads.

**Cause.** Unknown words were allowed beside the quantity.

**Fix.** Every word in the field with the unit must be known. Another title is refused, and still
conflicts with an exact title of a different unit.

**Cost.** `Acme load report (kWh)` above a header without a unit needs `--unit`.

**Test.** `test_an_inexact_unit_needs_the_flag` in `tests/readings/test_import_exact_names.py`.
