# A series took another one's interval

Found by an independent test of the fixes to the import and the clients
(`import_interval_taken_from_other_series`). Two exports with timestamps 1 s apart were 900 times too
high, and a short hourly file 4 times.

**Cause.** [One timeline per meter](import-wrong-interval-scales-energy.md) overrode what a series shows
by itself.

**Fix.** Times of different series within the jitter tolerance are one. A series with a run of its own,
of up to an hour, is never finer than its closest rows.

**Test.** `test_a_file_keeps_its_own_interval` in `tests/readings/test_import_evidence.py`.
