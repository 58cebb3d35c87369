# Forecasts far above the device's peak

**Found by.** An independent test of forecasts, with `early_timer_load_forecast_far_above_peak`,
`intermittent_load_rescaled_above_peak`.

**Symptom.** A 4 kW heater that started an hour early was forecast at 82 kW, and an idle 11 kW charger got an
`upper_kw` of 44 kW. Replayed step by step with `experiments/replay_forecasts.py`, 864 forecasts of 71 Swiss
households exceeded 1.8 times the past peak, by up to 35 times the peak, and so did 244 forecasts of 16
buildings. Mean errors had hidden them.

**Cause.** The bound came from estimates. It grew with a shift's slope, which divided the heater by the base
load, and with the factors that rescale days before a presumed step.

**Fix.** The bound is also at most 1.8 times the second highest reading in the window, without rescaling or
repeats. A shift stays within the usual levels until the readings leave them. The replay now has no value
outside the bound; this change alone lowered the households' RMSE of `load_kw` on the last 20% from 0.913 to
0.881.

**Cost.** After a true step at a time of low load, the day's peak is forecast too low until readings have
shown it.

**Test.** `tests/learning/test_forecast_properties.py`, and `test_a_timer_load_that_starts_early_is_no_step`
in `tests/learning/test_forecast_faults.py`.
