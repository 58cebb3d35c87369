# Directional marks and joiners split a meter

Found by an independent test of the import (`import_invisible_characters_split_meter`). `M1` wrapped in
U+202A and U+202C became a second meter.

**Cause.** A list of 7 code points stood for the invisible characters.

**Fix.** All of Unicode's format characters and the variation selectors are removed.

**Test.** `test_invisible_characters_do_not_split_a_meter` in `tests/readings/test_import_cells.py`.
