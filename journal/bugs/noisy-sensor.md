# One noisy sensor degraded a young cluster

**Found by.** An independent test of forecasts, with `one_noisy_sensor_degrades_cluster`.

**Symptom.** Noise on one of 20 feeders raised the others' error by 7% with 3 days of history. Offline it was
15% with 2 days, and 35% on the first Saturday.

**Cause.** Swapping the stages one by one showed the profile and the autoregression. Their bounds gave the
sensor at least an equal weight, and a young device relies on both.

**Fix.** A device's statistics count a thousandth unless its readings correlate significantly with the
previous step or day. Five kinds of noise or constant, with 2, 3 and 5 days and three seeds, now change the
error by at most 0.4%.

**Cost.** None.

**Test.** `test_a_sensor_without_a_signal_does_not_harm_a_young_cluster` in
`tests/learning/test_short_history.py`.
