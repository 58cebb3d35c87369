# `--subtract-column` dropped a file of net load

Found by an independent test of the import (`import_subtract_flag_drops_net_load_file`). The rows of a
second file with `load_kw` became gaps.

**Cause.** A file without the subtracted column was taken as import that lacks its export.

**Fix.** That rule is deleted, and the file is refused.

**Cost.** Such a file needs the column, with zeros.

**Test.** `test_a_subtracted_column_does_not_drop_a_file_of_net_load` in
`tests/readings/test_import_ground_truth.py`.
