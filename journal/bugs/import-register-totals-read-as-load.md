# Register totals that sometimes fell were imported as load

Found by an independent test of the import (`import_register_totals_read_as_load`). A site of 45 kW read
36,800 kW.

**Cause.** The header was consulted only if the values nearly always rose.

**Fix.** A header that names a register always needs a flag. Without such a header, the values are also
tested without their zeros, across files, and for a drift over 3 days.

**Test.** `test_register_totals_that_also_fall_need_the_flag` in
`tests/readings/test_import_evidence.py`.
