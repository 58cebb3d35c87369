# A missed reading reverted an added load

**Found by.** An independent test of forecasts, with `missed_reading_reverts_added_load`.

**Symptom.** An hourly meter that had just reported 170 kW was forecast at its former 20 kW.

**Cause.** Since [outage-extended-by-gap.md](outage-extended-by-gap.md), a gap ended a shift whose multiple of the
median day changed, as that of an added load does at each switch.

**Fix.** A similar offset continues the shift too, except after zeros.

**Cost.** None found.

**Test.** `test_a_missed_reading_at_a_switch_keeps_an_added_load` in `tests/learning/test_added_loads.py`.
