"""`meshfl audit` on complete runs of both drivers."""

import json
import subprocess
import sys
from contextlib import closing

import msgspec
import numpy as np
import pytest

from meshfl.checker.capture import CaptureWriter
from meshfl.device.device import Device
from meshfl.node.config import read_provisioning
from meshfl.protocol.mesh_messages import Departure, Reply
from meshfl.protocol.round_messages import ModelTransfer
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import generate_fleet
from meshfl.synthetic.tags import read_tags
from tests.support.commands import run_command


@pytest.fixture
def fleet(tmp_path):
    return generate_fleet(tmp_path / "fleet", 40, days=14, tag_samples=True)


def run_meshfl(*arguments):
    return subprocess.run([sys.executable, "-m", "meshfl", *arguments], stdout=subprocess.PIPE)


def run_audit(fleet, path):
    result = run_meshfl("audit", fleet.path, path, "--json")
    return result.returncode, json.loads(result.stdout)


def test_without_arguments_a_fleet_is_run_and_audited():
    result = run_meshfl("audit", "--json")
    report = json.loads(result.stdout)
    assert (result.returncode, report["leaks"]) == (0, [])
    assert report["message_count"] > 1000


def test_simulated_run_is_clean(fleet, tmp_path):
    assert run_audit(fleet, tmp_path)[0] == 2
    run_meshfl("simulate", fleet.path, "--rounds", "4", "--capture", tmp_path).check_returncode()
    exit_code, report = run_audit(fleet, tmp_path)
    assert (exit_code, report["leaks"]) == (0, [])
    assert report["message_count"] > 1000


def test_real_run_is_clean_until_a_node_stores_a_foreign_reading(fleet, tmp_path):
    options = "--state", tmp_path / "state", "--nodes", "2", "--rounds", "4", "--capture", tmp_path
    run_meshfl("up", fleet.path, *options).check_returncode()
    exit_code, report = run_audit(fleet, tmp_path)
    assert (exit_code, report["leaks"]) == (0, [])
    assert report["message_count"] > 1000 and report["record_count"] > 6

    node_directory = tmp_path / "state/node-0"
    np.save(
        node_directory / "data/readings.sqlite-copy", [t.load_kw for t in read_tags(fleet.path)]
    )
    own_ids = {spec.device_id for spec in read_provisioning(node_directory / "node.toml").specs}
    exit_code, report = run_audit(fleet, tmp_path)
    assert exit_code == 1
    assert {leak["device_id"] for leak in report["leaks"]} == set(fleet.device_ids) - own_ids


@pytest.mark.parametrize(
    ("message", "expected_code"), [(Departure(), 0), (Reply(1, True, 1, 0, 0, 0), 2)]
)
def test_only_a_target_that_has_run_needs_a_capture(fleet, tmp_path, message, expected_code):
    with closing(CaptureWriter(tmp_path, "node-0")) as writer:
        writer.write_message(0, 1, msgspec.msgpack.encode(message))
    assert run_command("audit", fleet.path, writer.path).exit_code == expected_code


def test_leak_between_devices_of_one_process_is_found(fleet, tmp_path, monkeypatch):
    tag, start_proposing = read_tags(fleet.path)[5], Device.start_proposing

    def send_readings(device):
        start_proposing(device)
        scaled = np.array(tag.load_kw, np.float16) / 7
        device.port.multicast(device.tree.links, ModelTransfer(scaled.tobytes()))

    monkeypatch.setattr(Device, "start_proposing", send_readings)
    options = SimulationOptions(capture_directory=tmp_path)
    with FleetSimulation(fleet, FleetSettings(fleet_id="f"), options, node_count=1) as simulation:
        simulation.run_rounds(1)
    exit_code, report = run_audit(fleet, tmp_path)
    assert exit_code == 1
    assert [leak["device_id"] for leak in report["leaks"]] == [tag.device_id]
