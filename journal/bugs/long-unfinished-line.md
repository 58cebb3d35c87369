# A long unfinished line invalidated its file

**Found by.** An independent test of forecasts, with `long_unfinished_line_drops_history`.

**Symptom.** A file that ended in 4,096 zero bytes gave no forecast.

**Cause.** Only the last 1,024 bytes were excluded as an unfinished line.

**Fix.** The reader searches backward for the last line ending, at any distance.

**Cost.** None.

**Test.** `test_an_unfinished_last_line_of_any_length_is_skipped` in `tests/readings/test_read_errors.py`.
