# Hours at a wrong scale recurred as a daily peak

**Found by.** The sweep in [ended-placeholders.md](ended-placeholders.md).

**Symptom.** Six hours at 100 times the load on a sensor's first day recurred for up to ten days.

**Cause.** Varying readings were suspect only if they filled a day, and not while a later run continued.

**Fix.** Two readings over 3 times all others are suspect too. They are removed once a working day lacks them at
that time: a weekend cannot disprove a shop's first Friday. Of 95 generated histories with one or two such runs,
44 had a forecast that was off by over 60%; now 7 have.

**Cost.** A real load of that size that has run once or twice at different times is not learned. Three runs at a
wrong scale remain a habit: a machine that runs irregularly gives the same readings, so removing them would lose
every such machine.

**Test.** `test_hours_at_a_wrong_scale_on_the_first_day_do_not_recur` in
`tests/learning/test_forecast_faults.py`. `test_three_runs_at_a_wrong_scale_do_not_recur` is expected to fail.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. The case of three runs still fails.
