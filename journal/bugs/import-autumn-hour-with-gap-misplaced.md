# A gap in the first autumn hour moved rows out of the second

Found by an independent test of the import (`import_autumn_hour_with_gap_misplaced`). With 02:15 and
02:30 missing from the first occurrence, those rows of the second were placed an hour early.

**Cause.** Each wall time was decided alone, and one that appeared once was always the first occurrence.

**Fix.** A time that appears once belongs to the second occurrence if the clock went back before its
row. Where file order gives no such evidence, as for the only 02:00 of an hourly meter, it is still the
first, and the summary counts it.

**Test.** `test_gaps_in_the_autumn_hours` in `tests/readings/test_import_evidence.py`.
