# An amount in a title set the unit

Found by an independent test of the clients (`import_title_amount_sets_unit`). `Rated power;2;MW`
multiplied all loads by 1,000. Its leads showed that `Zone,A,W` was taken for a row of units, and that
`January 2025 kWh` and `Channel 1 kWh` lost their unit.

**Cause.** A title's symbol was applied unless it matched a known spelling of an amount, and then it was
dropped silently.

**Fix.** A title states a unit only after a label such as `Unit`, or after a quantity. Any other symbol
but kW is refused if the file states no unit elsewhere. An attempt to accept ratings and totals [read
energy as kW](import-column-totals-not-matched.md).

**Cost.** Above a header without a unit, `Total (kWh);3500` needs `--unit`, so the script's control is
refused too.

**Test.** `test_an_inexact_unit_needs_the_flag` in `tests/readings/test_import_exact_names.py`.
