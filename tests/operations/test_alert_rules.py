"""The files of deploy/: the alerting rules under promtool, and the systemd unit."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from meshfl.node.options import ExitCode

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")


def check_rules(directory, series, interval, query, expected_samples):
    """`series` maps selectors to values, and `expected_samples` times to results of `query`."""
    test = {
        "interval": interval,
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [
            {"expr": query, "eval_time": time, "exp_samples": samples}
            for time, samples in expected_samples.items()
        ],
    }
    rule_files = [str(DEPLOY_DIRECTORY / "forecast_alerts.yml")]
    content = {"rule_files": rule_files, "evaluation_interval": interval, "tests": [test]}
    (directory / "test.yml").write_text(json.dumps(content))
    subprocess.run(["promtool", "test", "rules", directory / "test.yml"], check=True)


@needs_promtool
def test_the_alerts_name_only_the_degraded_cluster(tmp_path):
    # Hourly samples: both errors alternate between two values, and one triples after 8 days.
    days = {"c1": ["0.08 0.16"] * 120, "c2": ["0.08 0.16"] * 96 + ["0.24 0.48"] * 24}
    coverages = {"c1": "0.8x239", "c2": "0.8x191 0.3x47"}
    series = {
        f'meshfl_cluster_{name}{{job="meshfl",cluster_id="{key}"}}': values
        for key in days
        for name, values in (("served_error", " ".join(days[key])), ("coverage", coverages[key]))
    }
    expected = [{"labels": '{cluster_id="c2"}', "value": 2}]
    query = 'count by (cluster_id) (ALERTS{alertstate="firing"})'
    check_rules(tmp_path, series, "1h", query, {"12h": [], "191h": [], "220h": expected})


def build_region_series(gateway, region, samples):
    """`samples` maps the end of a metric's name, with its own label, to a constant value."""
    labels = f'job="meshfl",instance="{gateway}",region="{region}"'
    return {
        f"meshfl_fleet_{name}{{{labels},{label}}}": f"{value}x60"
        for key, value in samples.items()
        for name, _, label in [key.partition(" ")]
    }


def build_health(training_count, absent_count=0):
    counts = {'devices state="training"': training_count, 'devices state="absent"': absent_count}
    return {"region_unreachable": 0, "health_outdated": 0, **counts}


@needs_promtool
@pytest.mark.parametrize(
    ("samples", "alert_name"),
    [
        (build_health(99, 1), None),
        (build_health(90, 10), "MeshflDevicesAbsent"),
        ({"region_unreachable": 0, "health_outdated": 1}, "MeshflDevicesAbsent"),
        ({"region_unreachable": 1}, "MeshflRegionUnreachable"),
        (build_health(10) | {'problem_devices problem="stale"': 9}, "MeshflFleetForecastsStale"),
        (
            build_health(10) | {'problem_devices problem="change_conflict"': 2},
            "MeshflFleetChangeConflict",
        ),
    ],
)
def test_a_small_region_alerts_beside_a_large_healthy_one(tmp_path, samples, alert_name):
    """The second gateway is on an island, and reaches neither region."""
    series = build_region_series("first", "large", build_health(4000))
    series |= build_region_series("first", "small", samples)
    for region in ("large", "small"):
        series |= build_region_series("second", region, {"region_unreachable": 1})
    expected = [{"labels": f'{{alertname="{alert_name}",region="small"}}', "value": 1}]
    query = 'count by (alertname, region) (ALERTS{alertstate="firing"})'
    check_rules(tmp_path, series, "1m", query, {"40m": expected if alert_name else []})


def test_the_unit_restarts_neither_on_an_unreadable_disk_nor_after_a_revocation():
    unit = (DEPLOY_DIRECTORY / "meshfl-node.service").read_text()
    [codes] = re.findall(r"^RestartPreventExitStatus=(.*)$", unit, re.MULTILINE)
    assert set(map(int, codes.split())) == {ExitCode.STORAGE_UNAVAILABLE, ExitCode.REVOKED}
