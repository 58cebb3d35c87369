# Error codes counted as fresh readings

**Found by.** An independent test of stale forecasts.

**Symptom.** After 20 hours of 65535, a forecast had a current `origin`, and `stale` was false.

**Cause.** The forecaster turned the codes into gaps, but the origin and the sensor's status were taken from the readings before that step.

**Fix.** Both use `clip_final_faults`, which ends the window at the newest reading that is plausible and no code. It searches for codes only if the newest value can be one.

**Cost.** After one code, the forecast starts a step earlier, as after one missing reading. The test of lone faults therefore compares it with the forecast of that origin.

**Test.** `test_final_codes_are_no_fresh_readings`.
