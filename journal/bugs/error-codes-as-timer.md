# Three error codes were learned as a timer

**Found by.** An independent test of forecasts, with `three_error_codes_become_timer`.

**Symptom.** After 9999 from 02:00 to 04:00 on three irregular days, a feeder was forecast at 260 kW for 36 kW.

**Cause.** Any three runs that started at one time of day counted as a habit.

**Fix.** That rule is removed. A pump that has run three times gives the same readings up to the unit, and
missing its next start is the smaller error.

**Cost.** [That pump's fourth run](constant-load-as-error-code.md) is missed again.

**Test.** `test_three_error_codes_at_one_time_of_day_are_no_timer` in `tests/learning/test_ended_episodes.py`.
