# The advised flag negated a file of import

Found by an independent test of the import (`import_advised_flag_negates_import_file`). `--subtract-column
Value`, advised for a file titled `Export (kW)`, also negated one titled `Import (kW)`.

**Cause.** The advice concerned one file, but a flag applies to all.

**Fix.** The message first advises a change of the header, and says that the flags apply to every file. A
lone subtracted column below a title that says import is refused.

**Cost.** Files that differ only in such a title need an edited header.

**Test.** `test_a_subtracted_column_is_refused_below_an_import_title` in
`tests/readings/test_import_ground_truth.py`.
