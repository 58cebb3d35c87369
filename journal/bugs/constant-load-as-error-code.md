# A constant-power load was removed as an error code

**Found by.** An independent test of forecasts, with `constant_power_load_removed_as_error_code`.

**Symptom.** A 45 kW pump that ran on three weekdays was forecast at 0.1 kW, even while it ran.

**Cause.** The fix in [repeated-placeholders.md](repeated-placeholders.md) removed one exact value however often it
recurred, unless it did so daily or once a week.

**Fix.** Four runs make a habit at any times. The value cannot decide: the pump is 150 times its standby load, and
9999 is 100 times a feeder's load.

**Cost.** The pump's fourth run is followed only from its second reading, so that case of the test is expected to
fail. A rule for three runs [was removed](error-codes-as-timer.md). Any four runs of a placeholder are learned:
`test_four_runs_of_a_placeholder_do_not_recur` is expected to fail. Its input is three hours of 9999 on days 1.2,
2.5, 3.9 and 4.7 over a load of about 35. A pump that runs on demand at those times, at 10 kW over 35 W, gives the
same readings up to the unit, and must be learned.

**Test.** `test_a_constant_load_on_three_weekdays_is_no_error_code` in `tests/learning/test_scheduled_loads.py`.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. The cases that failed here pass.
