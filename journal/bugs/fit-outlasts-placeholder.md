# A fit outlasted a placeholder of several days

**Found by.** An independent test of forecasts, with `ended_long_placeholder_corrupts_office`.

**Symptom.** For 44 hours after 130 hours of 9999, an office with 25 valid days was forecast at up to 381 kW for 20 kW.

**Cause.** While it lasts, such a run [must count as a step](constant-full-load-is-never-learned.md), so a fit discards
the valid days. That fit stayed in use for up to two days.

**Fix.** If the last three days of a fit lie far above the oldest ones, each forecast checks whether the current readings
show an ended fault of over 20 times the other loads. If so, it uses a fit to those readings. Both checks depend only on
the readings, so a restart changes no forecast.

**Failed attempts.** Fitting every two hours after any such rise also changed valid new loads: on 208 generated steps
and seasonal loads, 600 forecasts improved by over 20 kW and 241 got worse. A ratio of 3 instead of 20 made two worse.
With the fix, none is worse.

**Cost.** Such a device is fitted at every step until its regular fit no longer ends in the fault's level: up to five
days, or seven at hourly steps. After a smaller fault, the regular fit still stays.

**Test.** `test_a_forecast_does_not_outlast_a_long_placeholder` in `tests/learning/test_ended_faults.py`.
