# `kW_HR` was read as energy

Found by an independent test of the later import fixes (`import_hour_suffix_scales_power`). It named a
department, whose load became 4 times too high.

**Cause.** [The fix for `kW-hr`](import-kw-hr-read-as-kw.md) also joined a separate word.

**Fix.** Unless the header names energy, such a word needs `--unit`.

**Test.** `test_a_symbol_that_may_be_a_name_needs_the_unit` in `tests/readings/test_import_evidence.py`.
