# Steady loads were forecast far too low at daily steps

**Found by.** An independent test of forecasts, with `daily_steps_forecast_far_below_load`.

**Symptom.** With 40 daily readings of 460 kW, forecasts lay between 0 and 454 kW.

**Cause.** The fit's window began with a gap, which holds a load of 0, and so an anomaly of -1. That value
padded the lags of the first 24 origins, most of so short a history, and the correction's intercept learned
their error.

**Fix.** A leading gap has an anomaly of 0.

**Cost.** None known.

**Test.** `test_a_steady_load_stays_steady_at_daily_steps`.
