# Alerts missed dead regions, lost quorums and stale devices

Found by independent tests with a real Prometheus that scraped only gateways. A dead region, a region without a quorum beside a healthy one, and 9 of 10 stale devices each raised nothing.

**Cause.** A node exported only its own region's health, without a label, and the rules aggregated by job. The rule on stale forecasts read only the scraped node's devices.

**Fix.** A scraped node polls the other regions ([decision](../polls-of-other-regions.md)). The metrics have a `region` label, the rules aggregate by it, and `MeshflRegionUnreachable` and `MeshflFleetForecastsStale` are new.

**Test.** `tests/operations/test_alert_rules.py`, under promtool, and `tests/regions/test_regional_health.py`.

**Cost.** Two requests per round and other region, for each scraped node. `?other_regions=false` turns them off.

**Later.** A region whose devices were all revoked [counted as unreachable](revoked-region-keeps-alert.md).
