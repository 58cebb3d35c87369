# The metrics showed a healthy fleet without a quorum

Found by an independent test of the operator's tools (`absent_alert_silent_without_quorum`). With 3 of 5
nodes dead, the absent alert stayed inactive.

**Cause.** The last round's counts were exported for as long as no round followed.

**Fix.** The metrics use the rule of `status`. Outdated counts are omitted,
`meshfl_fleet_health_outdated` is 1, and the alert also fires if that holds on all scraped nodes.

**Test.** `test_metrics_show_no_device_counts_without_a_quorum` in
`tests/operations/test_outdated_health.py`.
