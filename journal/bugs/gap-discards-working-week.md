# A weekend after a long gap discarded the working week

**Found by.** An independent test of forecasts, with `long_gap_discards_working_week`.

**Symptom.** An office that resumed on a Saturday with 8 kW more was forecast at 53 kW instead of 108 kW on Monday.

**Cause.** The rule that omitted a former season let two days of one type discard the only readings of the other.

**Fix.** The rule is removed.

**Cost.** The [former season](season-after-long-gap.md) counts again.

**Test.** `test_a_higher_standby_load_after_the_gap_keeps_the_working_hours` in `tests/learning/test_seasons.py`.
