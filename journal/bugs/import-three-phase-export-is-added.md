# `3-phase A-` was added to the load

Found by an independent test of the import (`import_three_phase_export_is_added`). The load was import
plus export.

**Cause.** "phase A" was removed from the name before the search for the code `A-`.

**Fix.** Such a name resembles export, so it is refused.

**Cost.** It needs `--subtract-channel` or `--subtract-column`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
