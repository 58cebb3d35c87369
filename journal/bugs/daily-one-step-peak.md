# A daily load of one step was never forecast

**Found by.** An independent test of the clients, with `daily_one_step_peak_never_forecast`.

**Symptom.** In an hourly fleet, a daily hour of 6 kW was forecast at 0.2 kW, also after 100 days.

**Cause.** Only meters coarser than the step had their recurring spikes restored.

**Fix.** The band restores a spike or zero that recurs at its time on most days, at any step. One exact value
over 20 times a varying load remains a fault.

**Cost.** A faulty spike of varying size at one time of every day is learned.

**Test.** `test_a_daily_load_of_one_step_is_no_lone_fault` and the test after it in
`tests/learning/test_forecast_faults.py`.
