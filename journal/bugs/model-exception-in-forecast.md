# A model's exception broke the node's forecast listing

**Found by.** An independent test of forecasts, with `model_exception_breaks_forecast_listing`.

**Symptom.** A custom model raised an exception for one of 12 devices. `GET /v1/forecasts` broke off, and the
device's own forecast got 500.

**Cause.** Training isolated a model's exceptions; serving did not.

**Fix.** After an exception the batch is bisected, and the device that causes it serves its local forecast.
The log has the frames, and the message without its numbers.

**Cost.** A listing repeats up to twice the work of each batch that has such a device.

**Test.** `tests/learning/test_serving_errors.py`.
