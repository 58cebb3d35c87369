# Single households do not follow a step (open)

**Found by.** `household_steps.py` (an experiment of commit 0472691).

**Symptom.** Two hours after a step to 3 times its load, the median Swiss household is forecast at 0.47 of the
truth.

**Cause.** Such hours are ordinary. In 2.1% of all two-hour periods of every second household, the load is 2.5
to 3.5 times its mean of the previous 21 days at that time. The next period's median is then 1.5 times that
mean, or 0.50 of a step. The forecast is right for what the readings show.

**Fix.** None. The designs in [serving-path.md](serving-path.md) that follow the step raise every household's
error by 6% to 25%.

**Test.** `test_a_single_household_follows_a_step` in `tests/learning/test_forecast_faults.py`
is expected to fail, and so are the steps of `tests/learning/test_household_steps.py`.

## A second attempt

This moved only the mean, so that the median's error cannot rise. Its weight grows with the last two hours' mean
log ratio to the usual load, in standard deviations of the device's own past. On every third Swiss household,
with the local forecast:

| The mean moves to | Between deviations | Share of a step of 3 / 10 times | RMSE without a step | Bias of the total |
|---|---|---|---|---|
| Nothing (kept) | | 0.50 / 0.45 | | +0.8% |
| The scaled mean day | 1.5 and 2.5 | 0.84 / 0.92 | +15% | +4.1% |
| The last two hours' mean | 1 and 3 | 0.83 / 0.95 | +5.2% | +2.3% |
| The same | 3 and 5 | 0.57 / 0.87 | +0.4% | +0.9% |
| The same, by the lowest reading | 1 and 3 | 0.64 / 0.88 | +3.5% | +2.3% |

Gradient boosting across households, trained with added steps (`household_step_prior.py` (an experiment of commit 0472691)), does
better. At the odds of one step a year it forecasts 0.53 of a threefold step, as the product does. At 330 and
3,300 times those odds it forecasts 0.79 and 0.91, for 0.5% and 3% more MAE than without steps, and a bias that
is 0.7 and 3.5 points higher; its pooled RMSE falls.

Following such a step is therefore not impossible. No rule tried here does it within 1% of the error, and the
learned forecaster needs other households' raw readings and a new model. The fourth row would help with tenfold
steps only; it was measured offline and not built.

## A third attempt: a gain filter

A step multiplies the base load too, which no appliance does. A hidden Markov filter therefore compared each reading
with the device's own distribution for that time of day, under 22 gains. It forecast 0.60 of a tripled load after one
hour and 0.91 after two. It was removed:

- A higher base load looks the same, so it multiplied [appliances](bugs/added-load-multiplies-appliances.md) and
  [working loads](bugs/standby-multiplies-working-load.md). An unchanged household was forecast at 11 kW for 1.8 kW, instead of 4.
- It raised the Swiss households' MAE by 2%, their RMSE by 3% and their forecast total by 1.8%, and doubled the replay's CPU time.
- Its constants had been selected to pass the generated tests of steps and cold days, with small margins.

| Variant | Result |
|---|---|
| A gain never raises a forecast above the last day's readings | In [the sweep](bugs/added-constant-load.md#sweep-of-episodes), a workshop still got 261 kW for 97, instead of 86, and a household's MAE rose by half |
| One forecast, always from the divided readings | No bias on real meters, but it absorbed a cold day: the next day's total was 18% too low |
| Every reading counts at once | 0.76 after one hour, but a lone spike became a step |
| A cap on a lone reading's evidence | A spike of 3 times the peak still moved the median household by 2.5 times its mean load |
| No limit at the readings since the step | 3% more RMSE: a running appliance was taken for the base load |
| Evidence from the size of the first jump, or thresholds from the device's history | No gain at equal error |

## Why no rule is right for both

A household that usually draws 0.5 kW from 18:00 to 21:00 draws 1.5 kW from 18:00 to 20:00. If its load has tripled, the next
hour has 1.5 kW. If a 1 kW appliance ran for two hours, it has 0.5 kW. The readings up to 20:00 are the same, so no
forecast is within 20% of both. A rule can only move the error to the appliance, which is the more frequent case.
This does not apply to a step that has lasted for a day.

**Since then,** the [analog network](serving-without-rules.md) has replaced this rule. Most of these cases still fail.
