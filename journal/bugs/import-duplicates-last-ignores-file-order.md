# `--duplicates last` ignored the order of the files

Found by an independent test of the second fixes to the import
(`import_duplicates_last_ignores_file_order`). A correction in the last file was lost if an earlier file
had another layout.

**Cause.** [Netting each layout by itself](import-advised-flags-double-overlap.md) merged the layouts in
the order of their first files.

**Fix.** Each netted load ranks as the file that it came from.

**Test.** `test_duplicates_follow_the_file_order_across_layouts` in
`tests/readings/test_import_evidence.py`.
