# A total was added to its parts

Found by an independent test of the import (`import_total_channel_counted_twice`). OBIS 1.8.0 beside
1.8.1 and 1.8.2 doubled the load. So did two files for the same time with different headers.

**Cause.** Every channel of one direction was added.

**Fix.** A channel that is not named as a single phase or tariff is refused if it covers 90% of another
one's energy, interval by interval. A list of words for "total" would have missed a plain `Import`.

**Test.** `test_ambiguous_channels_need_a_flag` in `tests/readings/test_import_evidence.py`.
