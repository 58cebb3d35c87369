# An added load multiplied a household's appliances

**Found by.** An independent test of forecasts, with `household_added_load_multiplies_appliances`.

**Symptom.** With 1 kW added, the day-ahead energy of 14 of 60 Swiss households was forecast at 1.3 to 3.3 times the truth.
Without the gain filter it is 4 of 60, at up to 1.36 times, [which is open](added-constant-load.md).

**Cause.** The gain filter took the higher base load for a factor on all loads.

**Fix.** The filter is removed. Limiting it to the readings since the step did not suffice.

**Cost.** [A household's step](../household-steps.md) is open again.

**Test.** `test_an_added_load_does_not_multiply_a_households_appliances` in `tests/learning/test_higher_base_loads.py`.
