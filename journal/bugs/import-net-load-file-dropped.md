# A file of net load was dropped

Found by an independent test of the fixes to the import and the clients
(`import_net_load_file_dropped`). Beside a file with import and export columns, its intervals lacked the
export channel.

**Cause.** [Counting a channel's absence everywhere](import-missing-channel-read-as-zero.md) also
applied to files that are complete without it.

**Fix.** The same as for [overlapping files](import-advised-flags-double-overlap.md).

**Test.** `test_files_with_other_headers_are_merged` in `tests/readings/test_import_evidence.py`.
