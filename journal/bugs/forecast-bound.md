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

## Replay against 0.3.0

| Fleet | Release | MAE of `median_kw` | RMSE of `load_kw` | Coverage | On days 3 to 10 | Forecasts outside the bound |
|---|---|---|---|---|---|---|
| Buildings | 0.3.0 (6a4d9b7) | 0.0538 | 0.0787 | 81.25% | 71.86% | 236 |
| Buildings | 0.4.0 | 0.0538 | 0.0787 | 81.28% | 70.91% | 0 |
| Households | 0.3.0 (6a4d9b7) | 0.4832 | 0.9136 | 79.08% | 76.25% | 852 |
| Households | 0.4.0 | 0.4812 | 0.8814 | 79.11% | 76.34% | 0 |

The table was measured on ac976e6 with the fixes for
[ended faults](fit-outlasts-placeholder.md), weekend zeros and flat weekends. It preceded only the rule for the
[first and last day at a wrong scale](wrong-scale-on-idle-loads.md). A scan of every twelfth step found no such range in either data set.
No error is over 0.5% higher than in 0.3.0. The buildings' coverage is 0.8 points lower on days 1 and 2, and 1.0 points
(1.3% of its value) lower on days 3 to 10.

Against ac976e6, two of the households' 2.5 million forecasts are worse by over 10% of the device's peak, and two better. The worst is
up to 10 kW for 0.2 kW, instead of 1.8 kW, on a sensor's eighth day.
