# A weekly schedule counted as noise in the peak's paths

**Found by.** An independent test of the change that mixes outcomes (deviation-taken-for-permanent.md). No release had the bug.

**Symptom.** An office's overload probability was about 1 after one spike at night below its rating, and a day after half of its load had been transferred.

**Cause.** The noise limit was the 95% quantile of the changes between days, which for an office is the change from Friday to Saturday.
The second outcome then counted as noise, and each path drew it independently at every step. A sparse meter had no limit between its readings, with the same effect.

**Fix.** Each day counts with the smaller of its changes from the previous day and from the adjacent week. That quantile, times 1.41 (its ratio for normal noise),
caps the former limit. A sparse meter's readings are repeated for this estimate. The probabilities are now 0.15 to 0.41 in the tests' cases.
On 279 origins of the Dutch substations with all readings, the Brier score is unchanged (0.055, computed).

**Tests.** `test_a_spike_at_night_causes_no_overload_alarm_for_an_office`, `test_a_load_transfer_ends_the_overload_alarm_of_an_office`.

**Open.** A spike in the newest reading of a two-hourly meter still gives 0.5 to 0.9 (0.5.0: 1.0).
