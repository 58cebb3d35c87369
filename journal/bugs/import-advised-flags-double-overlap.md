# The advised flags doubled overlapping files

Found by an independent test of the fixes to the import and the clients
(`import_advised_flags_double_overlap`). Files with `Import` and `IMPORT` columns were refused, and
added up with the named flags.

**Cause.** A column's spelling identified its channel across files.

**Fix.** Each set of value columns is netted by itself, and the results are merged like any duplicates.

**Test.** `test_files_with_other_headers_are_merged` in `tests/readings/test_import_evidence.py`.
