# One faulty hourly reading counted as a step

**Found by.** An independent test of forecasts, with `lone_spike_of_hourly_meter_followed`.

**Symptom.** After one reading of 9999, a 75 kW load was forecast at 10,000 kW.

**Cause.** The reading was repeated over four steps before screening.

**Fix.** Serving knows which steps are repeats. They neither start a shift nor raise the bound, and the band
and the short-history forecast screen the readings before repeating them.

**Rejected.** Not repeating extreme readings. That needs no mask, but drops three quarters of a real one-hour
charge, and misses a spike under the daily peak.

**Cost.** Offline reports still screen the repeated series.

**Test.** `test_a_lone_fault_is_screened_as_one_reading` in `tests/learning/test_coarse_meters.py`.
