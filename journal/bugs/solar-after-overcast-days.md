# Overcast days lowered a solar feeder's later forecasts

**Found by.** An independent test of forecasts, with `solar_feeder_flat_after_overcast_days`.

**Symptom.** Up to the fourth sunny day after four overcast ones, -38 kW was forecast for -60 kW.

**Cause.** The transform for added loads and seasons fitted a small slope to the overcast days.

**Fix.** The transform is removed. [Narrower rules failed](added-constant-load.md#sweep-of-episodes).

**Cost.** [Added loads](added-constant-load.md) and [new seasons](season-after-long-gap.md) are open again.

**Test.** `test_a_solar_feeder_exports_after_overcast_days` in `tests/learning/test_ended_episodes.py`.
