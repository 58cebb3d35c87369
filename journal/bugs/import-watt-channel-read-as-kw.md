# The channel `Total W` was read as kW

Found by an independent test of the import (`import_watt_channel_read_as_kw`). Loads were 1,000 times too
high.

**Cause.** A final W without a word for load was dropped.

**Fix.** It is a possible unit, and is refused unless the file states the unit elsewhere.

**Cost.** Such a channel needs `--unit`, because W also names a phase or west.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
