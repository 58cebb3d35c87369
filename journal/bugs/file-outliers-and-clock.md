# Rows stayed set aside after the clock was corrected

**Found by.** An independent test of the clients, with `file_rows_stay_set_aside_after_clock_correction`.

**Symptom.** A node that started 100 days behind ignored its file's last 99 days until a restart.

**Cause.** Outlying dates depend on the clock, but only a changed file was read again.

**Fix.** A file with outlying dates is read again once the clock has moved by an hour, either way.

**Cost.** One pass an hour over such a file.

**Test.** `test_rows_that_a_wrong_clock_set_aside_count_after_its_correction` in
`tests/readings/test_outliers.py`.
