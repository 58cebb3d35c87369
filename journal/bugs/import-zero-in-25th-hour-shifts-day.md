# A zero in the 25th hour shifted the autumn day

Found by an independent test of the import (`import_zero_in_25th_hour_shifts_day`). Every value from H4
on was an hour late.

**Cause.** Zeros of the 25th hour were dropped as padding before the day's length was known.

**Fix.** `clock_change_days.py` drops them only on days without that hour. An empty H25 no longer shifts
the day either.

**Test.** `test_a_25th_hour_without_load_shifts_nothing` in `tests/readings/test_import_evidence.py`.
