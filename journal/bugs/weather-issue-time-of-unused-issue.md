# `weather_issue_time` named an issue that was not used

**Found by** an independent test of overload forecasts, with 3 days of past weather.

**Cause.** The field was inferred from the stored issues, apart from the correction.

**Fix.** `correct_loads` returns a `WeatherOutcome` for each row: the issue if the loads changed, or else the reason, which is served as `weather_ignored_reason`.

**Test.** `test_a_forecast_that_the_weather_does_not_change_has_the_reason`, `test_predictions_use_the_weather_file_of_the_fleet`.

**Cost.** The field no longer shows that weather has arrived at a device whose load ignores it.
