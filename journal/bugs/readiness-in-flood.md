# A flood of forecasts looked like a frozen disk

**Found by** an independent test, as a lead. `forecast_flood_drops_posts` shows it if it probes `/readyz`.

**Symptom.** With 6,000 clients, `/readyz` now and then answered 503: "the disk is slow or frozen".

**Cause.** For both the writer and the host, a commit lasted until the event loop had handled its result, and the loop
lagged by seconds.

**Fix.** The writing thread times each commit, and a slow disk is reported only if that time confirms it. With only the
writer's check fixed, 3 of 12 floods still had a 503; with both, none of 28.

**Not changed.** Waves still stop waiting for a host whose votes are late, and the fleet's health counts it among the
failing disks. Otherwise the whole fleet would wait for a flooded node.

**Cost.** None.

**Test.** `test_a_lagging_event_loop_is_no_stalled_write` in `tests/node/test_disk_readiness.py`.
