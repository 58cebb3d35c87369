# A deleted history stayed in use, and one beside `readings.parquet` was ignored

**Found by** an independent test of history files on real nodes.

**Cause.** `HistoryLoader` skipped a device without a file, so a deletion was no change. `FileSource` returned only `readings.parquet` if that existed,
although the manual tells the user of an imported fleet to put a sensor's history under `readings/`.

**Fix.** "No file" is a version like any other. A device's history is its own file, or else its rows of `readings.parquet`. An independent test of
this fix found that an empty or invalid file then hid those rows, so only a file with readings replaces them.

**Test.** `test_a_deleted_file_leaves_the_window` and `test_a_device_file_replaces_its_rows_of_the_fleet_file`.
