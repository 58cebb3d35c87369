# A store that could not be read gave exit code 2

**Found by** an independent test of the operator's tools (`store_error_exits_2`). A data directory without permission,
or a log on a failing disk, counted as a bad configuration, and the message named no file.

**Cause.** Only SQLite's errors were translated, not those of the file operations around it.

**Fix.** Opening a directory or a store turns every `OSError` into `UnavailableStoreError`, with the path.

**Test.** `test_a_node_that_cannot_read_a_file_names_it_and_exits_3` in `tests/node/test_store_crashes.py`.
