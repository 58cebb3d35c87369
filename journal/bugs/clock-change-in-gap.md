# A clock change during a long gap discarded the history

**Found by.** An independent test of forecasts, with `daylight_saving_in_gap_discards_history`.

**Symptom.** An unchanged site's Saturday was forecast with a peak of 138 kW instead of 20 kW.

**Cause.** The rule that omitted a former season compared times of the week in UTC.

**Fix.** The rule is removed.

**Cost.** The [former season](season-after-long-gap.md) counts again.

**Test.** `test_a_clock_change_in_the_gap_keeps_the_weekend` in `tests/learning/test_seasons.py`.
