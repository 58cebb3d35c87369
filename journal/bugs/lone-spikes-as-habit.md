# Three lone spikes of a coarse meter counted as a habit

**Found by.** An independent test of the clients, with `three_lone_spikes_corrupt_coarse_meter`.

**Symptom.** After three readings of 65535, a 100 kW feeder had an `upper_kw` of 33,000 kW.

**Cause.** The fix in [hourly-daily-peak.md](hourly-daily-peak.md) restored any spike that occurred three times.

**Fix.** A spike stays only if it recurs at its time on most days, or weekly. On a coarse meter, varying spikes
on over half of the days stay too. Of 162 generated histories with two to four spikes, 78 had a forecast that
was off by over 60%; now 1 has.

**Cost.** A rare load of one coarse reading at changing times, over 3 times the lasting peak (20 times from ten
days on), is not learned. [hourly-peak-on-some-weekdays.md](hourly-peak-on-some-weekdays.md) narrows the rule.

**Test.** `test_several_lone_faults_make_no_habit` in `tests/learning/test_coarse_meters.py`.
