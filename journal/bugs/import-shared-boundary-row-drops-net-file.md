# One shared row turned a file of net load into gaps

Found by an independent test of the later import fixes (`import_shared_boundary_row_drops_net_file`). It
ended at the midnight with which the files of import and export began.

**Cause.** Any overlap made a column without a direction the import.

**Fix.** It is net load if it says so, or if it overlaps no more than tariff registers do.

**Test.** `test_a_file_of_net_load_may_overlap_files_of_each_direction` in
`tests/readings/test_import_evidence.py`.
