# A clear day after a dull week gave no export alarm

**Found by** an independent test of overload forecasts: -18 to -36 kW instead of -95 kW, with exact weather.

**Cause.** The shift was limited to half the interval, which keeps an outage at 0. But the interval is also narrow after similar days.

**Fix.** The limit is lifted, up to the range of the past hours, while the regression's largest error of the last day is small against both the shift and that day's
range. The interval widens by a quarter of the excess. A first attempt compared the error with the shift alone, and forecast 80 kW of export two days into an outage.

**Test.** `test_a_clear_day_after_a_dull_week_reaches_its_export_peak`, `test_a_load_that_has_stopped_following_the_weather_shifts_little`.

**Cost.** A wrong issue can move such a load further than before.
