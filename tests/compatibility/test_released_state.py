"""The state of each release resumes on real nodes. write_fixture.py describes the fixtures."""

import json
import re
import shutil
import tarfile
from contextlib import closing
from operator import attrgetter, itemgetter
from pathlib import Path

import msgspec
import pytest

from meshfl.node.addresses import allocate_ports
from meshfl.node.storage.export import open_snapshot
from meshfl.node.storage.reading_owners import read_slots
from meshfl.readings.log import ReadingLog
from meshfl.storage.data_directory import READINGS_FILE, STATE_FILE
from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until

RELEASES = "0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"
PORT_PATTERN = re.compile(rb"(?<=127\.0\.0\.1:)\d{5}")
NODES = range(3)
# All released fields but the witnesses, which check_versions compares separately.
VERSION_FIELDS = "cluster_id", "version", "round", "record_hash", "parent_hash", "model_hash"


class ReleasedFleet(ProcessFleet):
    def __init__(self, directory, release="0.1.0"):
        self.directory, self.state, self.processes = directory, directory / "state", {}
        with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
            archive.extractall(directory, filter="data")
        self.expected = json.loads((directory / "expected.json").read_text())
        replace_ports(self.state)


def replace_ports(state):
    """Substitute free ports of the same length, so that the files keep the released encoding."""
    old_ports = set(PORT_PATTERN.findall((state / "nodes.json").read_bytes()))
    ports = dict(
        zip(old_ports, (b"%d" % port for port in allocate_ports(len(old_ports))), strict=True)
    )
    registry = msgspec.msgpack.decode((state / "operator/registry.msgpack").read_bytes())
    # Signed changes must stay equal to the copies on the nodes' disks.
    alternatives = [*map(re.escape, registry["changes"]), PORT_PATTERN.pattern]
    expression = re.compile(b"|".join(alternatives))
    for pattern in ("nodes.json", "operator/registry.msgpack", "*/node.toml"):
        for path in state.glob(pattern):
            path.write_bytes(expression.sub(lambda m: ports.get(m[0], m[0]), path.read_bytes()))


@pytest.fixture(params=RELEASES)
def fleet(tmp_path, request):
    with closing(ReleasedFleet(tmp_path, request.param)) as fleet:
        yield fleet


def check_versions(fleet, node):
    client = fleet.get_client(node)
    expected = fleet.expected["versions"][f"node-{node}"]
    listed = {attrgetter(*VERSION_FIELDS)(v): v.witnesses for v in wait_until(client.list_versions)}
    heads = {version["cluster_id"]: version for version in expected}
    assert len(expected) >= 3
    for version in expected:
        witnesses = list(listed[itemgetter(*VERSION_FIELDS)(version)])
        assert len(set(witnesses)) >= 3
        # A cluster's head can get new witnesses after a restart.
        assert witnesses == version["witnesses"] or version is heads[version["cluster_id"]]
        # The client compares the model with its hash.
        assert client.get_model(version["model_hash"])


def check_forecasts(fleet, node):
    client = fleet.get_client(node)
    device_ids = fleet.expected["devices"][f"node-{node}"]
    assert [device.device_id for device in client.list_devices()] == device_ids
    for device_id in device_ids:
        # A device can serve a version before its signature has selected that cluster.
        wait_until(lambda name=device_id: client.get_forecast(name).source == "cluster")
        forecast = client.get_forecast(device_id)
        if readings := fleet.expected["readings"].get(device_id):
            assert forecast.origin.timestamp() == readings[-1][0] // 900 * 900


def read_stored_readings(fleet):
    """Return the (Unix seconds, load) pairs on the disks, by device_id."""
    stored = {}
    for node in NODES:
        assert not any(fleet.get_directory(node).glob("data/corrupt-*"))
        with open_snapshot(fleet.get_directory(node) / "data", READINGS_FILE) as store:
            log = ReadingLog(store)
            for device_id, slot in read_slots(store).items():
                if pairs := log.read_readings(slot).tolist():
                    stored[device_id] = [[time_us / 1e6, round(load, 3)] for time_us, load in pairs]
    return stored


def test_released_state_resumes_and_continues_its_chains(fleet):
    fleet.start_all()
    for node in NODES:
        check_versions(fleet, node)
        check_forecasts(fleet, node)
    old_head = fleet.expected["versions"]["node-0"][-1]
    rounds = {c.cluster_id: c.round for c in fleet.get_client(0).get_fleet().clusters}
    assert rounds[old_head["cluster_id"]] > old_head["round"]
    # The second start reads what the first one migrated.
    fleet.kill_nodes(1)
    fleet.start_node(1)
    fleet.wait_for_new_version(*NODES)
    check_versions(fleet, 1)
    check_forecasts(fleet, 1)
    fleet.check_histories()
    assert read_stored_readings(fleet) == fleet.expected["readings"]


def test_released_versions_are_served_without_a_quorum(fleet):
    fleet.start_node(2)
    check_versions(fleet, 2)


def test_released_operator_directory_signs_further_changes(fleet):
    fleet.start_all()
    options = ["--state", fleet.state, "--node", "node-0", "--neighbors", "d0000000,enrolled"]
    assert run_command("device", "enroll", "later", *options).exit_code == 0
    assert wait_until(lambda: fleet.get_client(0).get_device("later").epoch)


def test_a_released_fleet_moves_to_a_new_authority(fleet):
    fleet.start_all()
    assert "3 of 3" in run_command("ca", "rotate", "--state", fleet.state).output
    fleet.kill_nodes(*NODES)
    shutil.rmtree(fleet.get_directory(1) / "data")
    fleet.start_all()


@pytest.mark.parametrize("fleet", RELEASES[1:], indirect=True)
def test_a_released_backup_catches_up_and_released_directives_stay_in_effect(fleet):
    shutil.rmtree(fleet.get_directory(0) / "data")
    shutil.copytree(fleet.directory / "backup", fleet.get_directory(0) / "data")
    fleet.start_all()
    client = fleet.get_client(0)
    expected_hashes = {version["record_hash"] for version in fleet.expected["versions"]["node-0"]}
    wait_until(lambda: expected_hashes <= {v.record_hash for v in client.list_versions()})
    device_ids = [device.device_id for device in client.list_devices()]
    assert device_ids == fleet.expected["devices"]["node-0"]
    assert client.get_fleet().clusters[0].rollback.state == "committed"
    options = ["exchange_interval_rounds=5", "--state", fleet.state]
    assert run_command("fleet", "set", *options).exit_code == 0
    expected_settings = {"gossip_steps": 2, "exchange_interval_rounds": 5}
    wait_until(lambda: client.get_fleet().changed_settings == expected_settings)
    fleet.check_histories()


def test_released_readings_keep_their_devices_through_a_backup_and_a_recovery(fleet):
    for node in NODES:
        data_directory, backup = fleet.get_directory(node) / "data", fleet.directory / str(node)
        assert run_command("backup", fleet.get_entry(node).config, "-o", backup).exit_code == 0
        shutil.rmtree(data_directory)
        backup.rename(data_directory)
    assert run_command("recover", "--state", fleet.state).exit_code == 0
    fleet.start_all()
    for node in NODES:
        check_forecasts(fleet, node)
    assert read_stored_readings(fleet) == fleet.expected["readings"]


def test_released_readings_wait_for_an_enrollment_that_a_blank_state_lacks(fleet):
    (fleet.get_directory(1) / "data" / STATE_FILE).unlink()
    fleet.start_node(0)
    fleet.start_node(1)
    origin = wait_until(lambda: fleet.get_client(1).get_forecast("enrolled")).origin
    assert origin.timestamp() == fleet.expected["readings"]["enrolled"][-1][0]
