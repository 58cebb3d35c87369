# After a long gap, a former load lifted the bound of a forecast

**Found by.** An independent test of the bound of 1.8 times the second highest reading.

**Symptom.** A device had 20 to 100 kW, a gap of 45 days, and then an hour near 2.4 kW. Its forecast reached 1.8 times the bound that the manual gave.

**Cause.** The window shortens a long gap, so that a device keeps its history. The forecast and its bound then used those readings whatever followed the gap.

**Fix.** The readings before the gap are omitted if their base load, the 5% quantile, exceeds the bound from the readings after it (`former_loads.py`).
The forecast is then that of a sensor without the former readings. They count again as soon as the load returns. history-discarded-after-gap.md narrows the condition.

**Rejected.** A bound from the last 29 calendar days in every case. A shop of 10 to 100 kW that resumes on a weekend would be forecast at 22 kW on Monday, and its overload would be hidden.
`test_a_shop_that_resumes_on_a_weekend_keeps_its_working_days`, `test_a_higher_standby_load_after_the_gap_keeps_the_working_hours` and
`test_a_holiday_after_the_gap_keeps_the_working_hours` each need a forecast above that bound. So for a load that resumes within its former range, the gap still counts
as two to three weeks of the 29 days, which the manual now says.

**Test.** `test_a_load_far_below_the_former_one_bounds_its_forecast`.
