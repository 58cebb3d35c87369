# A total named by its parts was added to them

Found by an independent test of the fixes to the import and the clients
(`import_total_named_by_parts_counted_twice`). `Import L1+L2+L3` doubled the load.

**Cause.** A name with a phase or tariff was exempt from [the check for
totals](import-total-channel-counted-twice.md).

**Fix.** It is refused too if it equals the sum of the other channels.

**Test.** `test_ambiguous_channels_need_a_flag` in `tests/readings/test_import_evidence.py`.
