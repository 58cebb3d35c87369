# `--clock-intervals` was ignored

Found by an independent test of the fixes to the import and the clients
(`import_clock_intervals_flag_ignored`). A day with its repeated hour in H25 was read as elapsed time
despite the flag.

**Cause.** A day's own cells outranked the flag silently.

**Fix.** A contradiction between the two is refused.

**Test.** `test_a_flag_that_contradicts_the_numbering_is_refused` in
`tests/readings/test_import_evidence.py`.
