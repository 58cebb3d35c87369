# A gap extended an outage that had ended

**Found by.** An independent test of forecasts, with `ended_outage_forecast_as_zero_after_gap`.

**Symptom.** After an hour of zeros and five hours without readings, a feeder that reported 108 kW was forecast at
0 kW.

**Cause.** The fix in [gap-in-step.md](gap-in-step.md) filled the gap with zeros, which outvoted any new reading
outside the band.

**Fix.** A gap continues a shift only if the readings on both sides are a similar multiple of the median day. No
shift applies at an origin within a gap, which would depend on a later reading.

**Cost.** A shift whose multiple [and offset](gap-in-added-load.md) change during a gap must be detected again.

**Test.** `test_a_reading_after_a_gap_ends_an_outage` in `tests/learning/test_scheduled_loads.py`.
