# Accepted weather had no effect

**Found by** an independent test of overload forecasts. A forecast that started at the next midnight, had a row every 6 hours, or lacked some temperatures changed
nothing. A later issue for one past hour disabled the forecast for a day.

**Cause.** A variable needed a value in the first hour, and an hour needed all variables. Only gaps of 3 hours were interpolated, and none of observations. Only the
newest issue counted as coverage.

**Fix.** Leads are grouped by the variables that they have, with one fit per group. A past gap of one variable counts as its usual value. Gaps of up to 6 hours are
interpolated, for observations at each origin. Any retained issue gives coverage.

**Test.** `test_weather_with_gaps_is_used`, `test_a_later_issue_for_a_past_hour_does_not_displace_the_forecast`.

**Cost.** One more fit for each further set of variables in the horizon. Linear interpolation flattens the noon peak of irradiance.

On the substations, with hourly observations, the error a day ahead is 0.86 of that without weather for an hourly forecast, and 0.88 to 0.89 for one
with a row every 6 hours (one run, with simulated forecast errors).
