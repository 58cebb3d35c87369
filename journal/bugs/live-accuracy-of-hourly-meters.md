# Live accuracy was a third too good for hourly meters

Found by an independent test that scored the served forecasts itself: 0.086, against a reported 0.057.

**Cause.** An hourly reading is repeated over four steps, and the replay drew origins inside that interval. So 3 of 8 targets were the origin's own reading.

**Fix.** A replayed forecast starts where a reading starts, as a served one does.

**Test.** `test_no_replayed_forecast_of_an_hourly_meter_has_seen_its_target` in `tests/learning/test_live_accuracy.py`.
