# A row of units was dropped for its label

Found by an independent test of the import (`import_labeled_unit_row_ignored`). Below `Unit of
measure,kW,kvar,V`, all three columns became meters.

**Cause.** Each word of the label had to be known.

**Fix.** A symbol that cannot be a name, such as kW or kvar, shows a row of units under any label.

**Cost.** None known.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
