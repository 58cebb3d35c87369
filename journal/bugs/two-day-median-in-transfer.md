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
`test_a_small_transfer_on_the_second_saturday_is_followed` shows a remaining case, and is expected to fail: 7 of 96
fit times miss the transfer, and 1 did with the lower reading.

## A flat weekend

92 fit times had missed it. The transfer's first hour, up to 18:00 on Saturday, had two readings: 20 and 60 kW. The
working day's 100 kW selected the higher one, so Sunday's forecast fell to 20 kW at 18:00.

The level of the adjacent hours now limits that choice, where it fits the higher readings twice as well as the median
day's shape does. `test_a_working_day_does_not_confirm_the_first_hour_of_a_weekend_transfer` shows it. Of 1.45 million
forecasts of 910 seeded devices, 4 are worse by over 20 kW, all on one charger with a transfer in its first days.

The remaining fits end in Sunday's last two hours before 18:00. They have readings of 20, 60 and 60 kW for that time, so the
transfer is the majority. No rule for them was found.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. The remaining case passes.
