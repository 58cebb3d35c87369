# A title with a year lost its unit

Found by an independent test of the import (`import_title_with_year_loses_unit`). `Consumption (kWh)
2025`, `Load in MW and MVAr` and the channel `1.8.0 kWh` gave kW.

**Cause.** Any number beside a unit made it an amount, and any other quantity voided the line.

**Fix.** A year, a date or an OBIS code is no amount. A year in a cell of its own, or a second unit,
needs `--unit`.

**Test.** `test_a_stated_unit_or_direction_applies` in `tests/readings/test_import_evidence.py`.
