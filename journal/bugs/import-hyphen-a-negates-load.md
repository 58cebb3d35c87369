# `Phase-A` was subtracted

Found by an independent test of the import (`import_hyphen_a_negates_load`). Three phases gave B + C - A,
and a header with the date 2.5.2025 was negated.

**Cause.** The code -A matched after any word, and an OBIS code matched the start of a date.

**Fix.** An attached -A is export only beside the same name with +A. A year ends no code.

**Cost.** A lone `Load-A` needs a flag.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
