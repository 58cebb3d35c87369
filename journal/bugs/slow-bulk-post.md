# A post for all hourly meters of a node took 5 s

**Found by.** An independent test of forecasts, with `bulk_post_of_hourly_meters_is_slow`.

**Symptom.** One reading for each of 12,500 devices took 5 to 6 s instead of 0.2 s.

**Cause.** Change tracking unpacked, repeated and compared each whole window twice per post. The sensor status
repeated it too.

**Fix.** Appended readings are counted from their steps, and the window is counted only when it can reach two
days. The status of an evenly spaced meter comes from its last ten readings. Eight such posts took 0.2 to 1.1
s on a loaded machine.

**Cost.** A gap counts as up to an hour of changes, so a signature can refresh early. `/metrics` still takes
about 4 s while the last ten readings of all 12,500 devices are unevenly spaced, as after a change of
interval.

**Test.** `test_an_append_and_the_sensor_status_repeat_no_window`.
