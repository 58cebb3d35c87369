# An amount in a title set the unit

Found by an independent test of the clients (`import_title_amount_sets_unit`). `Rated power;2;MW`
multiplied all loads by 1,000. Its leads showed that `Zone,A,W` was taken for a row of units, and that
`January 2025 kWh` and `Channel 1 kWh` lost their unit.

**Cause.** A title's symbol was applied unless it matched a known spelling of an amount, and then it was
dropped silently.

**Fix.** A title states a unit only after a label such as `Unit`, or after a quantity. A labeled rating of
power is reported and not applied. So is a `Total` of energy, unless the values add up to it. That, and
any other symbol, is refused if the file states no unit elsewhere. A first attempt refused ratings and
totals too, which failed the script's control.

**Cost.** Above a header without a unit, `Annual consumption;3500 kWh` needs `--unit`. Still open: energy
below the total of another period is read as kW, with a finding. That file cannot be told from the control.

**Test.** `test_an_inexact_unit_needs_the_flag` in `tests/readings/test_import_exact_names.py`.
