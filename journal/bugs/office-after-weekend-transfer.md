# A weekend transfer removed an office's schedule

**Found by.** An independent test of forecasts, with `weekend_transfer_outlasts_its_end`.

**Symptom.** For days after 80 kW had been added over a weekend, about 90 kW was forecast for an evening of 20 kW.

**Cause.** The transform for added loads fitted a nearly flat line to the weekend and the normal Monday.

**Fix.** The transform is removed. [Narrower rules failed](added-constant-load.md#sweep-of-episodes).

**Cost.** [Added loads](added-constant-load.md) and [new seasons](season-after-long-gap.md) are open again.

**Test.** `test_an_office_keeps_its_schedule_after_a_weekend_transfer` in `tests/learning/test_ended_episodes.py`.
