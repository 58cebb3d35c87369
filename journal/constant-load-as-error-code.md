# A constant-power load was removed as an error code

**Found by.** An independent test of forecasts, with `constant_power_load_removed_as_error_code`.

**Symptom.** A 45 kW pump that ran on three weekdays was forecast at 0.1 kW, even while it ran.

**Cause.** The fix in [repeated-placeholders.md](repeated-placeholders.md) removed one exact value however often it
recurred, unless it did so daily or once a week.

**Fix.** Four runs make a habit at any times. The value cannot decide: the pump is 150 times its standby load, and
9999 is 100 times a feeder's load.

**Cost.** Four runs of a placeholder are learned again (`test_four_runs_of_a_placeholder_do_not_recur`), and the
pump's fourth run is followed only from its second reading. Both tests are expected to fail.

**Test.** `test_a_constant_load_on_three_weekdays_is_no_error_code` in `tests/learning/test_scheduled_loads.py`.
