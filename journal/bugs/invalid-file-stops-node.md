# One invalid reading file stopped its node

**Found by.** An independent test of forecasts, with `invalid_reading_file_stops_node`.

**Symptom.** 200 kB of zero bytes in one CSV file stopped the node, at every start. Parquet columns of a list,
struct or binary type did the same.

**Cause.** The node tolerated only `InputError` and `OSError`. The search for the line number raised
`csv.Error`, and PyArrow raised its own types.

**Fix.** Any exception from one file is that file's error. The line search ignores `csv.Error`, and a nested
column gets a message of its own.

**Cost.** None.

**Test.** `test_an_invalid_file_affects_one_device_and_is_not_quoted` in `tests/readings/test_read_errors.py`.
