# A file of one direction became net load

Found by an independent test of the second fixes to the import
(`import_lone_channel_file_taken_as_net_load`). Beside complete files, a lone import file was not netted
with a lone export file, and a day of export alone became load.

**Cause.** [The grouping by layout](import-advised-flags-double-overlap.md) separated the two, and took
any group as complete.

**Fix.** Lone columns stay together. Beside other groups, one without an import is a gap.

**Test.** `test_a_file_of_one_direction_is_not_the_net_load` in
`tests/readings/test_import_evidence.py`.
