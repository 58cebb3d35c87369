# The working day after an unlisted holiday was forecast as idle

**Found by.** The forecast tests of 0.4.0, which the network had turned into expected failures.

**Symptom.** After an idle Monday, an office of 100 kW was forecast at 20 to 30 kW for Tuesday, until its work began.

**Cause.** The generated sites have shutdowns of up to 25 days. Their single idle days were rare and unnaturally flat, so the network expected a realistic one to continue.

**Fix.** The [mixture](../deviations-that-end.md) trains on holidays that copy one of the site's rest days, and has a feature for that similarity. From the holiday's evening on, the median is that of a working day.

**Second cause.** During the holiday's afternoon, the perceptron still left over half of the weight to the network. After a gap of weeks, the holiday weighs about as much in the baseline as all earlier
working days, so no deviation was measured. With one working day and a weekend of readings, no mixture applied at all.

**Second fix.** `analog/idle_days.py` classifies each calendar day against median profiles. Where the network contradicts the inferred schedule, the usual load gets a probability of at least 75%.
[The figures and the rejected rules](../known-forecast-failures.md#idle-days) include its cost on real buildings.

**Test.** `test_the_working_day_after_an_unlisted_holiday_is_not_idle`, `test_a_holiday_after_the_gap_keeps_the_working_hours`, `test_a_first_working_day_before_a_weekend_has_no_wrong_scale`,
`test_the_median_keeps_the_base_load_of_an_office_on_an_unlisted_holiday` and `test_a_shutdown_of_two_working_days_is_expected_to_continue`.
