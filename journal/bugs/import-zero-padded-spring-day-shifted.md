# A zero-padded spring day was an hour early

Found by an independent test of the import (`import_zero_padded_spring_day_shifted`). A site without
load at night, with a padding zero in H24, had that day's loads an hour early.

**Cause.** Zeros in both H3 and H24 fit two numberings, and the wall clock was assumed.

**Fix.** The day's own loads decide, then the file's other meters, then which cells are empty. Otherwise
`--elapsed-intervals` or `--clock-intervals` is needed.

**Test.** `test_a_spring_day_with_two_possible_paddings_needs_the_flag` in
`tests/readings/test_import_evidence.py`.
