# The advised flag could not import the files

Found by an independent test of the import (`import_named_flag_cannot_import_file`). `--unit` could not
settle rows in kW and MW, and `--subtract-column` failed on a second file.

**Cause.** MW counted as a possible name even beside kW. Every file had to have the columns of every
flag.

**Fix.** A column with a cell such as kW holds units, and `Solar export` needs no flag. An attempt to omit
a flag for files without its column [gave wrong loads](import-absent-column-flag-skips-renamed-column.md).

**Cost.** Every file must still have the columns of every flag.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
