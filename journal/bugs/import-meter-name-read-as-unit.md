# Letters of a meter's name were taken as its unit

Found by an independent test of the import (`import_meter_name_read_as_unit`). The columns `BMW` and
`MW-01 (kW)` were 1,000 times too high, and `Feeder W` 1,000 times too low. A title line `Customer;BMW`
had the same effect.

**Cause.** Any symbol anywhere in a text was its unit, unless a list of exceptions matched.

**Fix.** `unit_evidence.py` classifies each symbol of a header, cell or title line as explicit or as
possibly part of a name. Explicit ones must agree. The others are ignored where the neighboring headers
show a name, and otherwise need `--unit` unless they change nothing.

**Test.** `test_letters_of_a_name_are_no_unit` in `tests/readings/test_import_evidence.py`.
