# The working day after an unlisted holiday was forecast as idle

**Found by.** The forecast tests of 0.4.0, which the network had turned into expected failures.

**Symptom.** After an idle Monday, an office of 100 kW was forecast at 20 to 30 kW for Tuesday, until its work began.

**Cause.** The generated sites have shutdowns of up to 25 days. Their single idle days were rare and unnaturally flat, so the network expected a realistic one to continue.

**Fix.** The [mixture](../deviations-that-end.md) trains on holidays that copy one of the site's rest days, and has a feature for that similarity. From the holiday's evening on, the median is that of a working day.

**Open.** During the holiday's afternoon, the next day's median can still be idle; only the interval and the mean allow for work. The same holds for a holiday right after a gap of weeks.
Both are in `tests/learning/known_failures.toml`.
After the gap, the holiday weighs about as much in the baseline as all earlier working days, so the deviation's level is 0 to 0.2. Where it is not 0, the perceptron
still gives the network 98%. A fix therefore needs long gaps in the mixture's training.

**Test.** `test_the_working_day_after_an_unlisted_holiday_is_not_idle`.
