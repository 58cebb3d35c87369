# A column of UTC offsets was ignored

Suspected by an independent test of the clients. Its timestamps were read in the fleet's zone.

**Cause.** Only a cell with the word UTC counted as a statement of the clock.

**Fix.** A column named as a zone or an offset needs `--clock-zone`, unless it names the fleet's zone.

**Test.** `test_a_column_of_zones_needs_the_clock` in `tests/readings/test_import_evidence.py`.
