# Prometheus alerting rules for a fleet. Add this file to `rule_files`.
groups:
  - name: meshfl-forecasts
    rules:
      - alert: MeshflStaleForecasts
        expr: meshfl_stale_devices > 0
        # Two rounds, so that a restart or one late upload alerts no one.
        for: 30m
        annotations:
          summary: "{{ $value }} devices of {{ $labels.instance }} are stale: {{ $labels.cause }}"
      # This rule and those on other meshfl_fleet_* metrics cover the nodes that are not scraped.
      - alert: MeshflFleetForecastsStale
        expr: max by (job, region) (meshfl_fleet_problem_devices{problem="stale"}) > 0
        for: 30m
        annotations:
          summary: "{{ $value }} devices have stale forecasts; see `meshfl status`"
      - alert: MeshflForecastErrorHigh
        # Hourly scores are noisy, so both sides are means. The week before yesterday is the
        # baseline. An error under 2% of the load alerts no one.
        expr: >-
          max by (job, cluster_id) (avg_over_time(meshfl_cluster_served_error[6h]))
          > 2 * clamp_min(
            max by (job, cluster_id) (avg_over_time(meshfl_cluster_served_error[7d] offset 1d)),
            0.01)
        for: 1h
        annotations:
          summary: "The forecast error of cluster {{ $labels.cluster_id }} has doubled in a week"
      - alert: MeshflForecastIntervalsTooNarrow
        # It also covers a new cluster, which has no baseline.
        expr: max by (job, cluster_id) (avg_over_time(meshfl_cluster_coverage[1d])) < 0.5
        for: 6h
        annotations:
          summary: >-
            Under half of the readings of cluster {{ $labels.cluster_id }} lie within their 80%
            interval
  - name: meshfl-nodes
    rules:
      - alert: MeshflNodeDown
        # A target is a node if its job is named after meshfl, or if it has exported a node's metrics.
        expr: >-
          up{job=~".*meshfl.*"} == 0
          or (up == 0 and on (job, instance) last_over_time(meshfl_epoch[30d]))
        for: 5m
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer"
      - alert: MeshflRegionUnreachable
        expr: min by (job, region) (meshfl_fleet_region_unreachable) == 1
        for: 30m
        annotations:
          summary: "No scraped node is in the region {{ $labels.region }}, or reaches it"
      - alert: MeshflDevicesAbsent
        # Churn of 5% an hour keeps about 1% of the devices out of each round. Without a quorum,
        # no round counts the absent devices.
        expr: >-
          max by (job, region) (meshfl_fleet_devices{state="absent"})
          > 0.05 * max by (job, region) (sum without (state) (meshfl_fleet_devices))
          or min by (job, region) (meshfl_fleet_health_outdated) == 1
        for: 30m
        annotations:
          summary: "Over 5% of a region's devices missed the last round, or it has no rounds"
      - alert: MeshflChangeConflict
        expr: meshfl_change_conflict == 1
        annotations:
          summary: "The signed changes of {{ $labels.instance }} conflict; see `meshfl status`"
      - alert: MeshflFleetChangeConflict
        expr: max by (job, region) (meshfl_fleet_problem_devices{problem="change_conflict"}) > 0
        annotations:
          summary: "{{ $value }} devices report that signed changes conflict; see `meshfl status`"
      - alert: MeshflProposerFailed
        expr: max by (job, region) (meshfl_fleet_problem_devices{problem="failed_proposer"}) > 0
        annotations:
          summary: "A proposer stepped down because its models kept failing; see `meshfl status`"
      - alert: MeshflCertificateExpiring
        expr: meshfl_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        annotations:
          summary: >-
            The certificate of {{ $labels.instance }} expires within 90 days, or has expired;
            run `meshfl device renew`
      - alert: MeshflFleetCertificatesExpiring
        expr: >-
          max by (job, region) (meshfl_fleet_problem_devices{problem="expiring_certificate"}) > 0
        annotations:
          summary: >-
            The certificates of {{ $value }} devices expire within 90 days; run `meshfl device renew`
