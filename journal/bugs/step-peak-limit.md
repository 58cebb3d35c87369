# A step's new peak was limited again at every trough

**Found by.** An independent test of forecasts, with `step_forecast_capped_at_former_peak`.

**Symptom.** A day after its load had tripled, a shop's next hour was forecast at 132 kW instead of 300 kW.

**Cause.** The limit of 1.3 times the median day's peak was lifted only while the last three readings exceeded
it.

**Fix.** It stays lifted until the load has returned to the expected one. The last day's peak would not do: it
misses a weekend, and includes an ended placeholder.

**Cost.** A shifted device's forecast scans its window once more.

**Test.** `test_a_step_keeps_its_new_peak_through_a_night_or_a_weekend`.
