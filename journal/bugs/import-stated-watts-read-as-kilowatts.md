# A stated `Watts` was ignored

Found by an independent test of the fixes to the import and the clients
(`import_stated_watts_read_as_kilowatts`). Loads were 1,000 times too high, and `Wh/15min` needed a
flag.

**Cause.** [The rule against names](import-meter-name-read-as-unit.md) saw the spelled word only after
its conversion to W.

**Fix.** Only the single letter may be an initial. A symbol that starts a text is explicit before a
slash or a lowercase word.

**Test.** `test_a_lone_column_keeps_its_unit_and_sign` in `tests/readings/test_import_evidence.py`.
