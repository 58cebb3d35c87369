# An amount in a title set the unit

Found by an independent test of the clients (`import_title_amount_sets_unit`). `Rated power;2;MW`
multiplied all loads by 1,000. Its leads showed that `Zone,A,W` was taken for a row of units, and that
`January 2025 kWh` and `Channel 1 kWh` lost their unit.

**Cause.** A title's symbol was applied unless it matched a known spelling of an amount, and then it was
dropped silently.

**Fix.** Those patterns are deleted. A title or a text column states a unit only after a label such as
`Unit`, or without an unknown word or a number other than a date. Any other symbol is refused, unless
the file states its unit elsewhere. A row of units has no unknown label.

**Cost.** Above a header without a unit, `Lastgang in kWh` and `Rated power;2 MW` need `--unit`. The
latter is the script's control, which cannot be told from `Channel;2 MW`.

**Test.** `test_an_inexact_unit_needs_the_flag` in `tests/readings/test_import_exact_names.py`.
