# No flag imported files of meters with and without generation

Found by an independent test of the import.

**Cause.** A column of generation needs `--subtract-column`, which was refused for every file without that column.

**Fix.** A file may lack it if its only column of numbers is named as consumption or import. Any other file is still refused, because it
may spell the column differently. Some file must have it: an independent test showed that the first attempt ignored a misspelled flag.

**Test.** `test_a_file_of_only_consumption_needs_no_subtracted_column` in `tests/readings/test_import_ground_truth.py`.
