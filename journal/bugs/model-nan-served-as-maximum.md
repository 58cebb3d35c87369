# A custom model's NaN was served as an overload

**Found by** an independent test of clients. A model computed 0 / 0 after two equal readings, and `overload_probability` rose from 0.01 to 1.0, with no report.

**Cause.** The clipping of the model's forecasts turned NaN into the highest load. The network trusts the model by its earlier origins, and the guard replays only those.

**Fix.** On a node, a value from the newest origin that is not finite raises. The device then serves its private model, and the node logs the error. Earlier origins and offline reports are still clipped, and count as large errors.

**Cost.** One check of `horizon` values per device.

**Test.** `test_a_forecast_that_is_not_finite_counts_as_an_error`.
