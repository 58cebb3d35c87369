# A model's `sys.exit` in a forecast stopped the node

**Found by.** A test of the documented limits, with `model_exit_in_forecast_stops_node`.

**Symptom.** The node exited with code 1, and logged the exception's message, which quoted a reading.

**Cause.** Forecasts caught `Exception`, whereas training catches `MODEL_ERRORS`, which includes `SystemExit`. The loading
of a new model after `fleet set` had the same mistake.

**Fix.** Both catch `MODEL_ERRORS`.

**Cost.** None.

**Test.** `test_a_device_on_which_the_model_fails_serves_its_local_forecast` in `tests/learning/test_serving_errors.py`.
