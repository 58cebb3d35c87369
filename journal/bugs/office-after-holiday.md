# An office was forecast as closed after a holiday

**Found by.** An independent test of forecasts, with `office_forecast_closed_after_holiday`.

**Symptom.** After three days at 30 kW, an office was forecast at 31 kW for 100 kW on up to three more mornings.

**Cause.** The transform for added loads fitted a slope of 1/8 to the holiday, and applied it to the whole history.

**Fix.** The transform is removed. [Narrower rules failed](added-constant-load.md#sweep-of-episodes).

**Cost.** [Added loads](added-constant-load.md) and [new seasons](season-after-long-gap.md) are open again.

**Test.** `test_an_office_opens_after_a_holiday` in `tests/learning/test_ended_episodes.py`.
