# A phase that equals the sum of the others was refused

A lead of an independent test of the import. The control of `import_total_channel_counted_twice` failed.

**Cause.** Values alone made `Import L1` a total.

**Fix.** Channels whose names differ only in a digit or a phase letter are parts.

**Cost.** None known.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
