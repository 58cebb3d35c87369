# A new sensor's weekend load was removed as a fault

**Found by.** An independent test of forecasts, with `weekend_load_of_new_sensor_removed_as_fault`.

**Symptom.** On its second Saturday, a site that drew 80 kW was forecast at 10 kW.

**Cause.** Since [hours-at-wrong-scale.md](hours-at-wrong-scale.md), five working days disproved two weekend runs.

**Fix.** A load that never runs on a working day is compared with the other days only.

**Cost.** A wrong scale at the same hours of both days of a sensor's first weekend is learned.

**Test.** `test_working_days_do_not_disprove_a_weekend_load` in `tests/learning/test_scheduled_loads.py`.
