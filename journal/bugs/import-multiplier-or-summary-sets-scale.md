# Multipliers were ignored, and a summary set the unit

Found by an independent test of the import (`import_multiplier_or_summary_sets_scale`). Loads were 4 or
1,000 times off.

**Cause.** Two spellings of a multiplier were known, and each title line was read alone.

**Fix.** A power of ten or a word for one beside the unit is refused, as is a multiplier in a title. So
is a unit with a number below it, or after an amount. A first attempt also refused `K Wh` and the meters
`x10` and `x11`; the test now has both.

**Cost.** A title such as `Multiplier: 40` needs `--unit`, even if the values include it.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
