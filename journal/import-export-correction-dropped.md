# A file of corrected exports was dropped

Found by an independent test of the later fixes (`import_export_correction_dropped`). An export without
an import also still became load beside a file of net load.

**Cause.** [Emptying a group without an import](import-lone-channel-file-taken-as-net-load.md) came
before the comparison of duplicates, and ignored time ranges.

**Fix.** Each interval needs an import, and an export that overlaps a complete file is refused.
**Open:** a file with only an import column still counts as the whole load. That is right for the time
before a site had generation, and telling the two apart needs the header's direction in the series key;
this was not attempted.

**Test.** `test_an_export_file_neither_hides_a_conflict_nor_becomes_load` in
`tests/readings/test_import_evidence.py`.
