# Prometheus alerting rules for stale forecasts. Add this file to `rule_files`.
groups:
  - name: meshfl-forecasts
    rules:
      - alert: MeshflStaleForecasts
        expr: meshfl_stale_devices > 0
        # Two rounds, so that a restart or one late upload alerts no one.
        for: 30m
        annotations:
          summary: "{{ $value }} devices of {{ $labels.instance }} are stale: {{ $labels.cause }}"
