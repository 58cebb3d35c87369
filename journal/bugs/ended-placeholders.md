# A placeholder that had ended recurred in forecasts

**Found by.** An independent test of forecasts, with `early_placeholder_recurs_daily_for_a_week`,
`ended_placeholder_corrupts_later_forecasts`.

**Symptom.** Two hours of 9999 on a sensor's first day returned daily for a week. Three days of it returned 61
hours after their end. Two placeholders in a short history did the same.

**Cause.** Each rule examined one part of the history: not the oldest two days, not the newest three, and one
episode at most.

**Fix.** `learning/placeholders.py` removes them before any other rule, by value and not by position. In 300
random histories with one or two faults of 2 to 120 hours, forecasts that were off by over 0.7 times the mean
load fell from 1,984 to about 330. Most of the rest follow faults that outlast the valid history, or some
hours at a wrong scale, which look like a real load.

**Cost.** An exactly constant load that has run only once or twice is not learned.

**Test.** `test_a_fault_that_has_ended_does_not_recur_wherever_it_lies` in
`tests/learning/test_forecast_faults.py`. See also [hours-at-wrong-scale.md](hours-at-wrong-scale.md).
