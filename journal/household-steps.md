# Steps of a single household

The [fourth attempt](#a-fourth-attempt-evidence-against-the-devices-own-past) was removed too, so the bug is open.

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

## A fourth attempt: evidence against the device's own past

`learning/gain_steps.py` of commit b926ab5c is the gain filter again, with the three parts whose lack had removed it:

- An added constant load is a competing hypothesis, and the gain must beat it by 6 nats. Loads with a daily schedule are left to the network, so a higher standby load multiplies nothing.
- Real readings are correlated, so a likelihood ratio overstates the evidence. It must be twice the highest one of the same gain and length in the device's past.
- The step can end, with the [prior of the other deviations](deviations-that-end.md).

The network forecasts from the readings divided by the gain, so it needs no training. The table has the share of 300 origins of Swiss households at which an injected step is found with its gain within 25% (measured offline).

| Step | After 2 hours | 4 | 9 | 30 | 60 |
|---|---|---|---|---|---|
| 3 times | 15% | 28% | 51% | 66% | 67% |
| 0.3 times | 18% | 40% | 59% | 68% | 69% |
| 10 times | 30% | 42% | 58% | 67% | 69% |
| Twice the mean load added, taken for any gain | 5% | 5% | 4% | 2% | 1% |

It finds a step at 0.6% of 4,000 unchanged origins of the households, and 0.5% of the buildings'. The households' MAE is 0.404 / 0.562 instead of 0.404 / 0.561 (4 leads / a day).
Those forecasts are worse on average: an independent scan measured a pinball loss of 0.283 instead of 0.266 there, before [the last condition](bugs/forecast-corrections-misapplied.md) was added.
Over all fleets and kinds of permanent step, the MAE at 4 leads falls from 0.363 to 0.354 after 6 hours, and from 0.244 to 0.239 after 30.

| Variant | Result |
|---|---|
| 10 nats instead of 6 | 0.5% of unchanged origins instead of 0.6%, but only 38% of the generated tenfold steps after two hours, against 71%. So this constant was chosen with a test in view |
| The past's highest ratio once, instead of twice | 0.8% of unchanged origins instead of 0.5%, and 20% of threefold steps after two hours instead of 15% |
| A step of at most 3 days | On the fourth day, the mean fell back to 0.64 of a tenfold step. From the ninth day on, the network has 0.9 |
| The added load only at the gain's onset | 1 of 24 generated households took an added load, with the appliance before it, for a gain of 5.8 |
| The median of the mixture of both outcomes | It stayed at the step for too long: 2.2 times the next day after two hours. The median is now the gain to the power of its probability |

**Removed.** It passed 16 of the 18 generated cases, but it recognized a tripled load after two hours in 96% of the tests' households and in 10% of the real ones. With the last condition,
it still applied at 211 of 33,831 origins of the unchanged households, whose readings include whatever steps they really had. It was worse at 134 of them: their pinball loss rose from 0.267 to 0.276, and the highest
`upper_kw` exceeded 1.5 times the true peak at 86 instead of 22. At 146 of the buildings' 33,540 origins, the loss rose from 0.051 to 0.054. So the fix cost more on real meters than the bug.
