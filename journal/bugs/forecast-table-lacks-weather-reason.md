# `forecast --all` omitted `weather_ignored_reason`

**Found by** an independent test of the weather. The manual says that the table has the fields of a forecast.

**Cause.** The field was added to the schema, but not to the table's columns. Parquet lacked it too.

**Fix.** It is the last column, so the others keep their positions. No other field of a forecast is missing.

**Test.** `test_a_table_of_forecasts_says_why_weather_was_ignored`.
