# An export with an unknown code was imported as load

Found by an independent test of the import. In a column `Direction`, one meter had the code `I` and another `E`.
Both got positive loads.

**Cause.** A meter's only channel is added whatever its name, because channels are often just numbered. Only a
column named like `Import/Export` was checked for unknown codes, and only in its first rows.

**Fix.** In any column named as a direction, every row's code must be known or listed by a flag. A column `Channel`
with a lone `E` is still added, with a note: there, `E` commonly means electricity or, in NEM12, import.

Likewise, a column such as `IsExport` was ignored if it was constant in a file. It is now ignored only if it says import.
That also holds under headers such as `Richtung`, and beside a column of channels without directions.

**Test.** `test_an_unknown_direction_code_needs_a_flag` and `test_a_constant_export_mark_needs_a_flag` in `tests/readings/test_import_ground_truth.py`.
