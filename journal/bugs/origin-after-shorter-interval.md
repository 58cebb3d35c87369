# The origin lay in the future after a meter shortened its interval

**Found by.** An independent test of forecasts, as a lead without a script.

**Symptom.** After a switch from hourly to 15-minute readings, the origin led the newest reading by up to 45
minutes for three readings, and the steps between had no forecast.

**Cause.** The newest reading was repeated over the former interval. No rule on the readings can detect the
switch at its first reading.

**Fix.** A forecast repeats the newest reading only over steps that have ended by the node's clock. Its repeats
no longer count toward `stale` for a reading that is ahead.

**Cost.** The origin of a coarse meter that posts at the start of its interval advances with the clock until the
interval ends.

**Test.** `test_the_origin_is_the_newest_reading_after_a_switch_to_a_shorter_interval` and the test after it in
`tests/learning/test_coarse_meters.py`.
