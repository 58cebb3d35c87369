# Sparse meters raised false overload alarms

**Found by.** An independent test of the change that interpolates sparse meters (sparse-meter-between-readings.md). No release had these bugs.

**Symptom.** Two old spikes of a four-hourly meter gave an overload probability of 1 for weeks. Real substations with two-hourly readings had false alarms at a quarter of the origins.

**Causes.** The noise that widens the interval was a mean of all changes, spikes included, and the interpolation turned each spike into an event of hours.
The correlation of the peak's paths needed adjacent readings, so it was that of white noise.

**Fix.** The changes are clipped at twice their 80% quantile, and the interpolation skips ended lone spikes. The correlation is measured over the meter's
usual interval, and its root gives that per step. The noise limits of weekly-schedule-taken-for-noise.md apply too.

Computed on 279 origins of the Dutch substations, a day ahead, with the highest load of 34 days as the rating:

| Readings | False alarms, before and after | Misses | Brier score |
|---|---|---|---|
| All | 1.8%, 1.8% | 5.4%, 5.4% | 0.055, 0.055 |
| Every 2 hours | 23.3%, 3.6% | 1.4%, 4.7% | 0.192, 0.058 |
| Every 4 hours | 21.5%, 4.3% | 2.5%, 4.3% | 0.196, 0.061 |

**Cost.** The root amplifies a correlation that white noise shows by chance. With exact intervals, 41% of such a load's peaks are then below `peak_kw`, instead of half.

**Tests.** `test_old_spikes_of_a_sparse_meter_cause_no_overload_alarm`, `test_the_median_peak_of_a_sparse_meter_matches_a_known_process`.
