# A time of day without readings had a wrong day-ahead forecast

**Found by.** An independent test of forecasts with 20-minute meters.

**Symptom.** In every fourth step, a load of 100 kW had an `upper_kw` of up to 188, and the overload probability at 130 kW was 0.82. One missing reading at the same time of each day did the same.

**Cause.** No analog has a load at such a lead, so the network falls back on the newest reading. Only meters without adjacent readings were interpolated.

**Fix.** The network's window is interpolated at the times of day that have at most a fifth of the readings of the best observed one, across up to 6 hours.

**Cost.** The interval at those times lacks a part of the noise.

**Test.** `test_a_time_of_day_without_readings_is_right_a_day_ahead`.
