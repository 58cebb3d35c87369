# A transfer put the working day's schedule into a young sensor's weekend

**Found by.** [A sweep of generated episodes](added-constant-load.md#sweep-of-episodes). It has no script.

**Symptom.** With 80 kW added over its second weekend, an office was forecast at 23 kW for 98 kW on Sunday at 18:00.

**Cause.** Since [first-weekend-dip.md](first-weekend-dip.md), the median of all days decided between two readings,
even where the two days differed throughout.

**Fix.** It decides only as far as they differ more than in the adjacent two hours.

**Cost.** Against always taking the lower reading, 5 of the sweep's forecasts are still worse by over 20 kW,
instead of 15. All lie on a sensor's second weekend, during or just after an episode of several days. The worst is
179 kW for 4 kW, hours after a household's sensor had been stuck for 5 of its 12 days. On 1,536 new seeds, 3 of 77,213
forecasts are worse and 65 better.

**Test.** `test_a_transfer_on_the_second_weekend_adds_no_schedule` in `tests/learning/test_added_loads.py`.
`test_a_small_transfer_on_the_second_saturday_is_followed` shows a remaining case, and is expected to fail: 92 of 96
fit times miss the transfer, and 1 did with the lower reading.
