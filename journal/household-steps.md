# Single households did not follow a step (the first hour is still open)

**Found by.** `experiments/household_steps.py`.

**Symptom.** Two hours after a step to 3 times its load, the median Swiss household is forecast at 0.47 of the
truth.

**Cause.** Such hours are ordinary. In 2.1% of all two-hour periods of every second household, the load is 2.5
to 3.5 times its mean of the previous 21 days at that time. The next period's median is then 1.5 times that
mean, or 0.50 of a step. Their mean alone cannot show a step.

**Fix.** [A gain filter](#the-gain-filter). The designs in [serving-path.md](serving-path.md) that follow the step
raise every household's error by 6% to 25%.

**Test.** `test_a_single_household_follows_a_step` in `tests/learning/test_forecast_faults.py`, and
`tests/learning/test_household_steps.py`. One hour is expected to fail, and so is the mean after two hours of a
household whose appliances rarely run.

## A second attempt

This moved only the mean, so that the median's error cannot rise. Its weight grows with the last two hours' mean
log ratio to the usual load, in standard deviations of the device's own past. On every third Swiss household,
with the local forecast:

| The mean moves to | Between deviations | Share of a step of 3 / 10 times | RMSE without a step | Bias of the total |
|---|---|---|---|---|
| Nothing | | 0.50 / 0.45 | | +0.8% |
| The scaled mean day | 1.5 and 2.5 | 0.84 / 0.92 | +15% | +4.1% |
| The last two hours' mean | 1 and 3 | 0.83 / 0.95 | +5.2% | +2.3% |
| The same | 3 and 5 | 0.57 / 0.87 | +0.4% | +0.9% |
| The same, by the lowest reading | 1 and 3 | 0.64 / 0.88 | +3.5% | +2.3% |

Gradient boosting across households, trained with added steps (`experiments/household_step_prior.py`), does
better. At the odds of one step a year it forecasts 0.53 of a threefold step, as the product does. At 330 and
3,300 times those odds it forecasts 0.79 and 0.91, for 0.5% and 3% more MAE than without steps, and a bias that
is 0.7 and 3.5 points higher; its pooled RMSE falls.

Following such a step is therefore not impossible. No rule tried here does it within 1% of the error, and the
learned forecaster needs other households' raw readings and a new model. The fourth row would help with tenfold
steps only; it was measured offline and not built.

## The gain filter

A step multiplies the base load too, which no appliance does. `learning/gains.py` therefore compares each reading
with the device's own distribution for that time of day, under 22 gains, in a hidden Markov filter.

The constants were tuned on the odd-numbered Swiss households, and among similar settings, chosen to pass the
generated tests of steps and cold days. This is the median forecast over its target, for the local forecast of the
even-numbered ones, before and after:

| Step | 1 h | 2 h | 6 h | 24 h | 48 h |
|---|---|---|---|---|---|
| 3 times | 0.42, 0.60 | 0.45, 0.91 | 0.63, 1.00 | 1.13, 1.11 | 1.17, 1.08 |
| 0.3 times | 2.85, 1.60 | 2.69, 1.18 | 1.91, 0.95 | 0.79, 0.82 | 0.62, 0.90 |
| 10 times | 0.18, 0.58 | 0.35, 0.90 | 0.41, 1.07 | 0.98, 1.34 | 0.87, 1.06 |
| Within a factor of 1.35 | 8%, 35% | 12%, 58% | 21%, 73% | 47%, 58% | 47%, 67% |

A tenfold step now overshoots exactly a day later, probably since its first readings were not yet divided.

**Cost.** Measured with `experiments/replay_forecasts.py` on the last 20%:

| | Households: MAE | RMSE | Coverage | Buildings: MAE | RMSE | Coverage |
|---|---|---|---|---|---|---|
| 0.3.0 | 0.4831 | 0.9126 | 79.1% | 0.0538 | 0.0787 | 81.3% |
| With the filter | 0.4903 | 0.9056 | 79.4% | 0.0538 | 0.0788 | 81.2% |

The MAE is 1.5% above 0.3.0, and 1.8% from day 11 to 80%. The filter alone costs 2% of MAE and 3% of RMSE, most of
what [the bound](forecast-bound.md) had gained. It raises the households' forecast total by 1.8% of their load. A
fit grows by 1.5 kB, and the households' replay takes about twice the CPU time. A spike counts more while a gain is
applied: one of 3 times the peak moves 1% of the households by over 16 times their mean load, instead of 11. In the
day after 6 hours of a placeholder of 99 kW, their RMSE is 13% higher than without the filter.

| Attempt | Result |
|---|---|
| One forecast, always from the divided readings | No bias on real meters, but it absorbed a cold day: the next day's total was 18% too low |
| Every reading counts at once | 0.76 after one hour, but a lone spike became a step |
| A cap on a lone reading's evidence | A spike of 3 times the peak still moved the median household by 2.5 times its mean load |
| No limit at the readings since the step | 3% more RMSE: a running appliance was taken for the base load |
| Evidence from the size of the first jump, or thresholds from the device's history | No gain at equal error |
