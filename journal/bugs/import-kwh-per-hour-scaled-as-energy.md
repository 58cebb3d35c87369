# kWh per hour was converted as energy

Found by an independent test of the clients (`import_kwh_per_hour_scaled_as_energy`). 15-minute loads in
`kWh/hr` were 4 times too high.

**Cause.** Every divisor other than `/h` was ignored.

**Fix.** Energy per hour is power. A divisor that is neither an hour nor the interval needs `--unit`.

**Test.** `test_an_exact_unit_needs_no_flag` in `tests/readings/test_import_exact_names.py`.
