# A higher standby load multiplied the working load

**Found by.** An independent test of forecasts, with `higher_standby_multiplies_working_load`.

**Symptom.** After its standby load rose from 2 to 6 kW, a workshop was forecast at up to 247 kW for 86 kW.

**Cause.** The gain filter took a weekend at the new standby load for a factor of 3.

**Fix.** The filter is removed. Limiting it to the readings since the step did not suffice.

**Cost.** [A household's step](../household-steps.md) is open again.

**Test.** `test_a_higher_standby_load_does_not_multiply_the_working_load` in `tests/learning/test_higher_base_loads.py`.
