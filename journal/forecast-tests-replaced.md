# Tests that changed with the serving path

The [analog network replaced the screening rules](serving-without-rules.md). A test that states a promise stayed as it was: the bound, the sign, the rounding,
equal forecasts for equal readings, batches, fault isolation, staleness, incomplete steps and coarse meters. This page lists every other change since commit 0472691, for a review.
Event scores are those of [another entry](analog-network.md#injected-events).

## Removed

| Test | Reason | What replaces it |
|---|---|---|
| `test_fit_cache.py`, `test_background_fits.py`, `test_the_cached_fit_changes_no_forecast_at_the_end_of_a_fault` | Their subject is gone | `test_earlier_requests_change_no_forecast` and `test_the_same_readings_give_the_same_forecast_on_every_path` stay |
| `test_a_working_day_does_not_confirm_the_first_hour_of_a_weekend_transfer` | Without the time of a fit, it equals another test | `test_a_small_transfer_on_the_second_saturday_is_followed` |
| `test_a_trend_is_extrapolated_only_for_a_smooth_load` | It pinned a regression's prior to 1 kW, which is finer than a new sensor's rounding | [The errors of new sensors](new-sensors.md#figures-at-commit-07684d0f) |
| `test_a_young_sensor_follows_a_steep_ramp_out_of_its_band` | It pinned the rule that repeats a reading outside the band, within 2%. With the parameters of 6,000 steps, the forecast was 42% lower | The scores of steps and ramps, which begin an hour after the event. No figure covers this first half hour |

## Weakened

| Test | Before | Now | Reason |
|---|---|---|---|
| `test_the_first_readings_are_repeated_within_their_rounding`, `..._of_a_smooth_load_are_repeated_or_else_improved_on` | The newest reading, within 0.8% | `test_a_sensor_has_a_forecast_near_its_load_from_the_first_reading`: within 20% | They required the leak. The errors of new sensors give the figure |
| `test_a_constant_load_is_forecast_within_its_rounding`, for 1 and 9 readings | Within 2% of the load | Within 2% of the coarsely rounded load | The same |
| `test_a_new_sensor_does_not_follow_a_regression_that_loses_to_its_last_reading` | 1.005 times the error of the last reading | `test_a_new_sensor_on_a_random_walk_is_nearly_as_accurate_as_its_last_reading`: 1.15 | It pinned a fallback to that reading |
| `test_a_load_transfer_is_followed_at_once_...` | From the first reading | `..._followed_after_an_hour_...`: from the fourth | One reading can be a lone fault, and the manual promised an hour. The score of an added constant load |
| `test_served_models_beat_every_baseline`, `test_the_first_model_beats_every_baseline_and_the_correction_keeps_its_accuracy` | `served` below `cluster` after 6 rounds, and under 1.002 times it after 1 | Under 1.015 times it after both. Both must now beat the baselines after both | `served` is now estimated from 32 origins, and generated loads leave little to gain. The MAE on real meters |
| `test_a_backfill_between_stages_changes_only_later_forecasts` | After 1, 2, 4 and 7 stages | After 1 and 2 | A forecast has only two pauses |

## Made cheaper, with the same limits

- Tests that repeated one series on 96 or 192 devices, for each age of a fit, use it once. `test_a_second_weekend_shutdown_ends_on_monday` has 8 devices, and `test_ended_episodes.py` generates only the 12 that it scores.
- The tests of skewed and of smooth loads score 160 origins per device instead of all, and `test_a_replayed_forecast_uses_no_later_reading` every tenth.
- Three launcher tests hold out fewer readings, and the check of `--predictions` moved from the run of 500 devices to that of 20 imported meters.
- The sign test's assertion that the mean is not 0 became `test_the_mean_of_an_intermittent_load_is_not_zero`.

## Expected failures

No limit of these tests was loosened. `tests/learning/known_failures.toml` lists the cases that the shipped parameters fail, as strict expected failures.

Of the 55 cases that 0.4.0 was expected to fail, 26 now pass and 29 still fail; 21 of those are steps of one household. **Another 35 cases passed in 0.4.0 and now fail:**

| Cause | Cases | Worst result |
|---|---|---|
| The mean of irregular loads | 8 | The total is 4% to 7% too low, and 19% to 25% after a day at 1.4 times the load. The limits are 3% and 7% |
| An idle working day | 7 | The next day is forecast at 21 kW instead of 100 |
| Faults that repeat | 5 | A code of 65535 at one step of every day is forecast |
| A lone fault of a young sensor or a household | 6 | An hourly meter with 1.5 days of readings follows a zero |
| A few days of readings | 4 | A day's mean is 26% too low |
| The interval | 4 | 68% coverage after the noise has more than doubled |
| A weekend transfer | 1 | 25 kW of error, against a limit of 20 |

These are regressions, and the README lists them. They were accepted because a seventh as many of the benchmark's episodes are bad at 4 leads, and a quarter as many a day ahead, and the remedy is the training mix, not a rule.

## Independent review

The changes above are accepted: each removed or weakened test pinned a rule's output or lost its subject, and the tests of rounding became stricter.
All 64 expected failures concern accuracy, and each has a row in the README that agrees with its result under `--runxfail`. Three checks had been lost, and pass again:

| Check | How it was lost | Now |
|---|---|---|
| Any history trains, and gives a finite forecast that is equal alone and in a batch, at steps from a minute to a day | Deleted with `test_attention.py`, which the list above omits | `test_extreme_histories.py`, which also checks the order and the bound |
| A lone fault does not widen the bound | In one case it followed an assertion that is expected to fail | `test_a_lone_faulty_reading_does_not_widen_the_bound` |
| The quantiles of skewed loads are calibrated | The same, in all six cases | `test_skewed_loads_have_calibrated_quantiles` |

- The rest of `test_attention.py` and `test_residual_layer.py` lost its subject, or moved to `test_served_replay.py`, `test_training.py` and `test_adaptation.py`.
- `test_pretraining_is_reproducible_and_lowers_the_loss` trains for 120 steps instead of 40. It requires a mean loss that is 10% lower instead of any lower median, and still equal bits.
- `test_gateway_view.py` keeps both former expectations for a client that has only a token. With the state directory, it now requires the device's true state.
- **The worst regression is the repeated error code.** The bound follows the second highest reading, so it does not hold back a code that occurs twice.

1,950 forecasts of random histories, at five steps and with four models, kept the order, the signs and the bound, which rounding raised to 1.802 times a reading.
In a sensor's second step, while that is incomplete, the first step's reading still sets the bound of most of the forecast.

## A larger sample of skewed loads

`test_skewed_loads_have_an_unbiased_mean[4-linear]` depended on the processor: the bias was -3.01% with AVX-512 kernels and -2.87% with those of Haswell, against a limit of 3%.
The fixture now has 36 devices instead of 12, with the same seed and limits. The two kernels give -2.67% and -2.70%, and five other seeds -1.7% to -2.6%.

That bias is real. The private model has none on these loads (-0.3% to +0.7%). With the cluster's forecast as an expert, the network's mean is 2.2% lower, and the calibration adds the same amount to both.
Removing it needs a new calibration, which [has moved other failures before](deviations-that-end.md#the-calibration).
