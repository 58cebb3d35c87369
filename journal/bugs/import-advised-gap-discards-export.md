# The advised flag discarded a file of export

A lead of an independent test of the import. For files of `kWh` and `Export (kWh)`, the only flag named
was `--missing-channel gap`.

**Cause.** No flag could declare the first file to be import.

**Fix.** The refusal also advises adding `Import` to the header. An attempt to infer that from
`--subtract-column` [dropped files of net load](import-subtract-flag-drops-net-load-file.md).

**Cost.** The header must be edited.

**Test.** `test_the_advised_header_joins_a_file_of_import_and_one_of_export` in
`tests/readings/test_import_ground_truth.py`.
