# A missed reading ended a step

**Found by.** An independent test of the clients, with `missed_reading_reverts_followed_step`.

**Symptom.** 20 hours into an outage, one missed hourly reading brought the former load back into the forecast.

**Cause.** A gap counted as a step inside the band.

**Fix.** A gap that follows a shift repeats the reading before it, for the detection and the fit of that shift.
Other gaps do not, so that a lone spike stays lone.

**Cost.** One faulty reading after such a gap counted as part of the shift, until
[outage-extended-by-gap.md](outage-extended-by-gap.md).

**Test.** `test_a_gap_neither_ends_nor_extends_a_step` in `tests/learning/test_coarse_meters.py`.
