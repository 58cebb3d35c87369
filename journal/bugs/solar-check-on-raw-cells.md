# The check for solar export missed another clock, register totals and mixed units

**Found by** an independent test of [that check](solar-export-under-unlisted-title.md). All three were imported with the wrong sign.

**Cause.** It summed the raw cells, with its own treatment of clocks.

**Fix.** It uses each table's converted loads, so it has no treatment of clocks or units left. A first version used the merged meters, and a second test showed that another file of the same meter hid the export.

**Cost.** This refusal comes after the others, which can take one more run.

**Test.** `test_solar_export_is_noticed_in_the_converted_loads`.
