# Posted coarse readings were not repeated

**Found by.** An independent test of forecasts, with `coarse_readings_not_repeated`,
`posted_half_hourly_meter_sawtooth`, `hourly_correction_covers_one_step`.

**Symptom.** Half-hourly posts gave a sawtooth, a posted correction changed one of an hour's four steps, and
one extra row broke an hourly file.

**Cause.** Only the file reader repeated readings, by the smallest distance in the whole file.

**Fix.** Histories and windows hold each reading once. `readings/coarse_readings.py` repeats the merged window
on each use, with an interval from nine adjacent distances. Files and posts also estimated an incomplete step
differently, by counts and by timestamps; both now use timestamps. Cached fits and forecasts are keyed by a
hash of their readings, since a new reading can change earlier repeats.

**Cost.** A meter that changes to a longer interval is recognized at its seventh such reading.

**Test.** `tests/learning/test_coarse_meters.py` and `tests/learning/test_forecast_properties.py`.
