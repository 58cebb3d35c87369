# The stale rules misjudged hourly meters

**Found by.** An independent test of forecasts, with `hourly_meter_stuck_not_stale`,
`stale_alert_fires_for_hourly_meters`.

**Symptom.** Healthy hourly meters were always stale, and one that was constant for three days was not
reported as stuck.

**Cause.** Both rules counted steps or readings as if each lasted 15 minutes.

**Fix.** A constant run is measured in time. Any meter is stale two steps after its next reading was due.

**Cost.** None.

**Test.** `test_a_meter_is_stuck_after_a_day_at_any_interval` in `tests/learning/test_coarse_meters.py`, and
`tests/node/test_staleness.py`.
