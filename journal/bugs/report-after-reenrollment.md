# The HTML report failed after a device was enrolled again

**Found by.** An independent test of forecasts, with `html_report_fails_after_reenrollment`.

**Symptom.** `up --html` ended with an IndexError and no page.

**Cause.** An earlier round's snapshot was indexed with the device's new index.

**Fix.** A snapshot is padded with "no model" for later indexes.

**Cost.** The error curve omits that device in the earlier rounds.

**Test.** `test_device_enrolled_again_has_no_model_in_an_earlier_snapshot`.
