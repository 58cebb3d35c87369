# A stuck sensor removed an office's schedule

**Found by.** An independent test of forecasts, with `office_flat_after_stuck_sensor`.

**Symptom.** After a sensor had repeated Friday's reading until Monday, 35 kW was forecast for a morning of 100 kW.

**Cause.** The transform for added loads fitted a nearly flat line to the repeated value and the normal Monday.

**Fix.** The transform is removed. [Narrower rules failed](added-constant-load.md#sweep-of-episodes).

**Cost.** [Added loads](added-constant-load.md) and [new seasons](season-after-long-gap.md) are open again.

**Test.** `test_an_office_keeps_its_schedule_after_a_stuck_sensor` in `tests/learning/test_ended_episodes.py`.
