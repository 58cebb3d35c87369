# The advised flag discarded a file of export

A lead of an independent test of the import. For files of `kWh` and `Export (kWh)`, the only flag named
was `--missing-channel gap`.

**Cause.** No flag could declare the first file to be import.

**Fix.** With `--subtract-column`, a file without that column is import, unless it is named as net load.
The refusal explains both flags.

**Cost.** Beside `--subtract-column`, an undirected file of another period lacks a channel.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
