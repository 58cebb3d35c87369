# A sensor's first Sunday was forecast as a working day

**Found by.** An independent test of forecasts, with `first_sunday_forecast_as_working_day`.

**Symptom.** After 40 hours at 20 kW, the next step was forecast at 41 kW.

**Cause.** The rule in [young-sensor-timer.md](young-sensor-timer.md) checked the median day against screened
loads, which no longer showed that Saturday had contradicted it.

**Fix.** It checks the raw readings. A first attempt with the rescaled loads failed, because Saturday had been
rescaled to the level of a working day.

**Cost.** For a day after a spike, a young sensor can miss its timer load.

**Test.** `test_a_first_sunday_has_no_timer_load` in `tests/learning/test_scheduled_loads.py`.
