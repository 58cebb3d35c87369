# Single households do not follow a step (open)

**Found by.** `experiments/household_steps.py`.

**Symptom.** Two hours after a step to 3 times its load, the median Swiss household is forecast at 0.47 of the
truth.

**Cause.** Such hours are ordinary. In 2.1% of all two-hour periods of every second household, the load is 2.5
to 3.5 times its mean of the previous 21 days at that time. The next period's median is then 1.5 times that
mean, or 0.50 of a step. The forecast is right for what the readings show.

**Fix.** None. The designs in [serving-path.md](serving-path.md) that follow the step raise every household's
error by 6% to 25%.

**Test.** `test_a_single_household_follows_a_step_after_two_hours` in `tests/learning/test_forecast_faults.py`
is expected to fail.
