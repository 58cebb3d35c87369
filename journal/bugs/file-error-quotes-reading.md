# The error for an invalid file quoted a reading

**Found by.** An independent test of storage, with `reading_file_error_quotes_value`.

**Symptom.** A Parquet file converted without a header put a reading into `reason` and the log. Without
`fleet.json`, one malformed row stopped `meshfl up`, which printed the row.

**Cause.** Only `ContentError` was redacted. The list of column names and PyArrow's messages were not, and the
survey of the step and the zone neither skipped nor redacted.

**Fix.** `redact_error` passes only meshfl's own text and errors of system calls; any other exception gives
its type. The survey skips invalid files, and fails with a redacted message only if no sampled file is valid.

**Cost.** None.

**Test.** `test_an_invalid_file_affects_one_device_and_is_not_quoted` in `tests/readings/test_read_errors.py`.
