# A stated clock or label was ignored

Found by an independent test of the import (`import_stated_clock_ignored`). An offset with a Unicode
minus was read as UTC, an offset after a period's end was dropped, and `Periodenende` was a start.

**Cause.** Each pattern fell back to a default for what it did not match. So did a title line `UTC+1` in
a fleet in UTC, and a header `UTC+5.5`.

**Fix.** Those spellings are read, and an offset that cannot be read needs `--clock-zone`.

**Test.** `test_a_stated_clock_applies` in `tests/readings/test_import_evidence.py`.
