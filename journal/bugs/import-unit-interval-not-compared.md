# The interval of a unit was ignored

A lead of an independent test of the import. `kWh/30mins` in rows 15 minutes apart was converted per 15
minutes.

**Cause.** The divisor was recognized, but not parsed.

**Fix.** It is compared with the measured interval, and a difference is refused.

**Cost.** Such a file needs `--interval-minutes`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
