# An hourly meter's daily peak was removed as a spike

**Found by.** An independent test of forecasts, with `hourly_meter_loses_daily_peak`.

**Symptom.** A timer load of 6 kW for one hour of every day was forecast at its base load of 0.2 kW.

**Cause.** Coarse readings are screened without their repeats, which made every such hour a lone spike.

**Fix.** A spike or zero stays if it recurs within a factor of 2, by the rule for placeholders.

**Cost.** Three similar faults of a coarse meter count as a habit, as they do at finer readings.

**Test.** `test_a_daily_hour_is_no_fault_of_an_hourly_meter`.
