"""The main job on real processes, through the commands and the HTTP API only."""

import json
import os
import re
import signal
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest

from meshfl.admin.discovery import connect_fleet
from meshfl.checker.verify import verify_histories
from meshfl.client.schema import Reading
from meshfl.learning.workload import ForecastWorkload
from meshfl.node.config import read_config
from meshfl.readings.buffer import load_buffer
from meshfl.synthetic.generator import generate_fleet
from tests.support.running_fleet import find_proposer, wait_for_new_version
from tests.support.waiting import TIMEOUT_SECONDS

STEP = timedelta(minutes=15)


@pytest.fixture
def start_fleet(tmp_path, start_command):
    """Return `meshfl up` and the clients of its nodes, once round 1 is served."""

    def start_up(fleet_path, node_count):
        options = ["--state", "state", "--nodes", node_count, "--round-interval", 0.5]
        up = start_command("up", fleet_path, *options)
        up.wait_for_output("round 1 served")
        return up, connect_fleet(tmp_path / "state", timeout_seconds=TIMEOUT_SECONDS).nodes

    return start_up


def test_up_finds_the_groups_and_each_cluster_beats_the_global_model(tmp_path, start_command):
    generate_fleet(tmp_path / "fleet", 500, seed=1)
    outputs = ["--report", "report.json"]
    start_command("up", "fleet", "--state", "state", "--rounds", 10, *outputs).wait_for_exit()

    report = json.loads((tmp_path / "report.json").read_text())
    assert report["device_count"] == 500
    assert report["adjusted_rand_index"] >= 0.95
    assert min(cluster["saved_round"] for cluster in report["clusters"]) >= 10
    for cluster in report["clusters"]:
        error = report["error_by_cluster"][cluster["cluster_id"]]
        assert error["cluster"] < error["global"]
    assert [entry["round"] for entry in report["rounds"][:10]] == list(range(1, 11))
    seconds = [0, report["bootstrap_seconds"], *(r["elapsed_seconds"] for r in report["rounds"])]
    assert seconds == sorted(seconds)
    assert 0 < report["bytes_per_device_round"]["mean"] <= report["bytes_per_device_round"]["max"]
    assert verify_histories([tmp_path / "state"]).passed


def test_posted_readings_enter_the_forecast_and_later_training(tmp_path, start_fleet):
    fleet = generate_fleet(tmp_path / "fleet", 12, days=4, scenario="uniform")
    _, clients = start_fleet(fleet.path, 3)
    wait_for_new_version(clients)
    device_id = clients[0].list_devices()[0].device_id
    old_model = clients[0].get_served_model(device_id)
    old_forecast = clients[0].get_forecast(device_id)

    # A cycle of 2.25 hours, which no generated load has.
    steps = np.arange(12 * 96)
    loads = max(old_forecast.load_kw) * (2 + np.cos(2 * np.pi * steps / 9))
    readings = [
        Reading(old_forecast.origin + (step + 1) * STEP, load)
        for step, load in enumerate(loads.tolist())
    ]
    clients[0].post_readings(device_id, readings[:1])
    forecast = clients[0].get_forecast(device_id)
    assert (forecast.origin, forecast.source) == (readings[0].timestamp, "cluster")
    # One such reading may be a spike. Two hours of them are a step.
    clients[0].post_readings(device_id, readings[:8])
    assert clients[0].get_forecast(device_id).load_kw[0] > 1.2 * old_forecast.load_kw[1]

    for client in clients:
        for device in client.list_devices():
            client.post_readings(device.device_id, readings)
    for _ in range(3):
        wait_for_new_version(clients)
    settings = read_config(tmp_path / "state/node-0/node.toml").settings
    buffer = load_buffer(
        fleet.path, {0: device_id}, train_fraction=1, step_seconds=900, time_zone=fleet.time_zone
    )
    buffer.add_readings(0, [int(reading.timestamp.timestamp()) for reading in readings], loads)
    models = [old_model, clients[0].get_served_model(device_id)]
    [(old_loss, new_loss)] = ForecastWorkload(settings, buffer).score_models([0], models)
    assert new_loss < 0.8 * old_loss


def kill_and_restart_node(tmp_path, start_command, clients, killed_client):
    directory = tmp_path / "state" / killed_client.name
    os.kill(int((directory / "node.pid").read_text()), signal.SIGKILL)
    wait_for_new_version([client for client in clients if client is not killed_client])
    node = start_command("node", directory / "node.toml", "--history", directory / "history.jsonl")
    wait_for_new_version(clients)
    return node


def stop_commands(commands):
    for command in commands:
        command.process.terminate()
    for command in commands:
        command.wait_for_exit()


def test_any_of_five_nodes_can_be_killed_and_catches_up(
    tmp_path, uniform_fleet, start_fleet, start_command
):
    up, clients = start_fleet(uniform_fleet, 5)
    proposer = find_proposer(clients)
    restarted = [
        kill_and_restart_node(tmp_path, start_command, clients, client)
        for client in sorted(clients, key=lambda client: client is not proposer)
    ]
    stop_commands([up, *restarted])
    assert f"{proposer.name} ended with signal 9" in up.read_output()
    assert verify_histories([tmp_path / "state"]).is_mostly_proven


def test_one_device_per_node(tmp_path, start_fleet, start_command):
    node_count = int(os.environ.get("MESHFL_TEST_NODE_COUNT", 8))
    fleet = generate_fleet(tmp_path / "fleet", node_count, days=7, scenario="uniform")
    up, clients = start_fleet(fleet.path, node_count)
    node = kill_and_restart_node(tmp_path, start_command, clients, find_proposer(clients))
    for client in clients:
        [device] = client.list_devices()
        assert client.get_forecast(device.device_id).source == "cluster"
    stop_commands([up, node])
    verdict = verify_histories([tmp_path / "state"])
    assert verdict.is_mostly_proven
    assert verdict.saved_version_count > 0


def test_imported_meters_beat_persistence(tmp_path, start_command):
    generator = np.random.default_rng(0)
    steps = np.arange(14 * 96)
    timestamps = [(datetime(2024, 1, 1, tzinfo=UTC) + step * STEP).isoformat() for step in steps]
    rows = ["device_id,timestamp,load_kw"]
    for meter in range(20):
        evening_peak = np.exp(3 * np.cos(2 * np.pi * (steps - 76) / 96) - 3)
        loads = (0.3 + evening_peak) * generator.lognormal(meter / 20, 0.3, len(steps))
        rows += [f"{meter:03},{at},{load:.3f}" for at, load in zip(timestamps, loads, strict=True)]
    (tmp_path / "meters.csv").write_text("\n".join(rows))

    start_command("import", "meters.csv", "--output", "fleet").wait_for_exit()
    options = ["--state", "state", "--rounds", 3, "--report", "report.json"]
    start_command("up", "fleet", *options, "--predictions", "rows.parquet").wait_for_exit()
    device_ids = pyarrow.parquet.read_table(tmp_path / "rows.parquet")["device_id"].to_pylist()
    assert set(device_ids) == {f"{meter:03}" for meter in range(20)}
    error = json.loads((tmp_path / "report.json").read_text())["error"]
    assert max(error["served"], error["cluster"]) < error["persistence"]


def test_benchmark_checks_the_promises_and_prints_the_time_last():
    script = Path(__file__).parents[2] / "benchmarks/time_to_model.py"
    command = [sys.executable, script, "--devices=300", "--nodes=3", "--rounds=4"]
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)
    assert "P1 to P4 hold" in output
    assert re.fullmatch(r"Time to model: [0-9.]+ s", output.splitlines()[-1])
