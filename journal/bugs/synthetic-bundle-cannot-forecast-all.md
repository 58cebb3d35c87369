# The `synthetic` bundle could not write forecasts

Found by an independent test of the operator's tools (`synthetic_bundle_cannot_forecast_all`). `forecast
--all` ended with a traceback.

**Cause.** It wrote CSV with PyArrow, which that bundle omits.

**Fix.** CSV uses the standard library, and Parquet without PyArrow is a clear error.

**Test.** `test_forecasts_are_written_as_text_and_without_pyarrow` in
`tests/operations/test_client_results.py`.
