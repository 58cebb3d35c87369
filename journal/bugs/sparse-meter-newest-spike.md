# The newest spike of a two-hourly meter caused an overload alarm

**Found by** an independent test of overload forecasts. An office of 20 to 100 kW read 135 kW at night, and had a probability of 0.5 to 0.9 for a rating of 160 kW.

**Cause.** The [interpolation](sparse-meter-between-readings.md) drew a ramp to the newest reading. The network took those 7 invented steps for two hours of evidence.

**Fix.** If the newest change, less that of the previous day, exceeds the limit that the noise estimate already uses, the last gap is interpolated without it. The probability is now 0.2 to 0.4, as for a complete meter.

Measured on the real meters with 7 of 8 readings removed, in about 640 episodes for each of three seeds:

| Pinball loss | Before | After |
|---|---|---|
| 4 leads | 0.1143, 0.1007, 0.1140 | 0.1123, 0.1003, 0.1110 |
| A day | 0.1254, 0.1226, 0.1236 | 0.1244, 0.1226, 0.1234 |

**Rejected.** Leaving the last gap empty made the spike permanent. Holding the previous reading in every last gap raised the median's error at 4 leads by 5%, and continuing it as on the previous day by 1%.

**Cost.** A real step of such a meter is followed fully only with its second reading. Other meters are unaffected.

**Test.** `test_a_spike_at_night_causes_no_overload_alarm_for_an_office`.
