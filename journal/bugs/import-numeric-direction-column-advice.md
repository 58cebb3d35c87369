# The advice for a numeric `Import/Export` column was wrong

A lead of an independent test of the import. It named only flags that take the column as channels or
discard it.

**Cause.** The numbers may be signed load, and a code such as 2 was added as a meter's only channel.

**Fix.** The message names the flags for both meanings. As a channel column, its unknown codes are
refused.

**Cost.** The codes need `--subtract-channel` or `--add-channel`.

**Test.** `test_a_numeric_direction_code_needs_a_channel_flag` in
`tests/readings/test_import_ground_truth.py`.
