# A young solar site got 0 kW for the next day

**Found by.** An independent test of forecasts, with `new_solar_site_day_ahead_all_zero`.

**Symptom.** At 04:00, a site with 2 to 10 days of readings was forecast at 0 kW for all 96 leads.

**Cause.** Repeating readings is exact at night, and its weight from the first lead applied to all leads.

**Fix.** The weight decays after four leads. While a load is idle, the error of repeating counts as at least a
quarter of its mean over the day.

**Rejected.** Scoring a whole day for every load. It doubled the error of a sensor whose first days were
noisy.

**Cost.** None.

**Test.** `test_the_night_does_not_decide_the_next_day_of_a_young_solar_site` in
`tests/learning/test_short_history.py`.
