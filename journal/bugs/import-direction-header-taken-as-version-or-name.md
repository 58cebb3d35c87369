# A column of directions was taken as versions or names

Found by an independent test of the import (`import_direction_header_taken_as_version_or_name`). Export
under `Fwd/Rev` or `Register name` became consumption.

**Cause.** The words "rev" and "name" in a header exempted the column, whatever its cells were.

**Fix.** Both words are removed. A column of versions must hold versions, and a word for export beside an
exact import is refused under any header.

**Cost.** `Acme Solar` in a column `Name` needs `--ignore-column`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
