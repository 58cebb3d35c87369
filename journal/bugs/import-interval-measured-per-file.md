# The interval was measured per file

Found by an independent test of the import (`import_interval_measured_per_file`). With daily files, a
day with three rows was 12 times too low.

**Cause.** Each file's series measured its own interval.

**Fix.** `interval_lengths.py` measures one timeline per meter from all files and channels. A meter
whose rows show no interval, and do not fit the other meters', is refused.

**Test.** `test_the_interval_is_measured_across_files` in `tests/readings/test_import_evidence.py`.
