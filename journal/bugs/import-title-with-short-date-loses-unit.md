# A title lost its unit beside a short date or an amount

Found by an independent test of the later import fixes (`import_title_with_short_date_loses_unit`).
Loads were 4 times too low.

**Cause.** One amount voided the whole line, and only dates with four-digit years were no amounts.

**Fix.** Only the amount's own field is left out. Any other number after a unit needs `--unit`.

**Test.** `test_a_stated_unit_or_direction_applies` in `tests/readings/test_import_evidence.py`.
