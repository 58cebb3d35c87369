"""Real nodes of two releases train together, and an epoch then raises the protocol level."""

import os
import re
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import pytest

import meshfl
from meshfl.client.node import NodeError
from meshfl.protocol.levels import MAX_LEVEL, RELEASE
from meshfl.synthetic.generator import generate_fleet
from tests.compatibility.next_release import NEXT_LEVEL, NEXT_RELEASE, build_next_release
from tests.compatibility.previous_release import (
    PREVIOUS_LEVEL,
    PREVIOUS_RELEASE,
    extract_previous_release,
)
from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until

NODES = range(10)
GATEWAY, OLD_DISK_NODE, LATE_NODE, STRAGGLER = 3, 4, 8, 9
# Release 0.5.0 logs this now and then for a lost connection. The step to the next release must not.
PREVIOUS_TRACEBACK = re.compile(r'Traceback.*\n(  File "uvloop/.*\n)+.*the handler is closed\n')


class Release(NamedTuple):
    name: str
    level: int
    source_directory: Path


CURRENT = Release(RELEASE, MAX_LEVEL, Path(meshfl.__file__).parents[1])


class MixedFleet(ProcessFleet):
    """The release `old` provisions it, and is the one that `start_all` starts."""

    def __init__(self, directory, transport, old, new):
        self.directory, self.state, self.processes = directory, directory / "state", {}
        self.old, self.new = old, new
        generate_fleet(directory / "fleet", len(NODES), scenario="uniform", days=7)
        options = "--nodes", len(NODES), "--round-interval", 0.5, "--transport", transport
        self.run_release(old, "init", directory / "fleet", "--state", self.state, *options)

    def start_node(self, node, release=None):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PYTHONPATH", str((release or self.old).source_directory))
            super().start_node(node)

    def read_log(self, node):
        log = super().read_log(node)
        return PREVIOUS_TRACEBACK.sub("", log) if self.new == CURRENT else log

    def install_release(self, node, release):
        self.stop_node(node)
        self.start_node(node, release)
        wait_until(self.get_client(node).is_ready)

    def run_release(self, release, *arguments):
        command = [sys.executable, "-m", "meshfl", *map(str, arguments)]
        environment = os.environ | {"PYTHONPATH": str(release.source_directory)}
        return subprocess.check_output(command, env=environment, text=True)

    def run_fleet_command(self, *arguments):
        options = "--state", self.state, "--url", self.get_entry(GATEWAY).api_url
        return self.run_release(self.new, "fleet", *arguments, *options)

    def get_fleet(self):
        return self.get_client(GATEWAY).get_fleet()

    def wait_for_releases(self, expected_counts):
        wait_until(lambda: self.get_fleet().health)
        wait_until(lambda: self.get_fleet().health.release_counts == expected_counts)


@contextmanager
def run_load(fleet):
    """Post readings and request forecasts. Yield each device's served versions, in order."""
    clients = {fleet.get_device_id(node): fleet.get_client(node) for node in NODES}
    versions, is_stopped = {device_id: [] for device_id in clients}, threading.Event()

    def send_requests():
        while not is_stopped.wait(0.2):
            for device_id, client in clients.items():
                with suppress(NodeError):
                    post_next_reading(client, device_id)
                    if serving := client.get_forecast(device_id).serving:
                        versions[device_id].append(serving.version)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_requests)
        try:
            yield versions
        finally:
            is_stopped.set()
        future.result()


def count_epochs_without_version(fleet):
    [cluster] = fleet.get_fleet().clusters
    return cluster.version - cluster.round


def roll_forward_and_back(fleet, setting):
    fleet.run_release(fleet.new, "upgrade", "--state", fleet.state)
    for node in range(5):
        fleet.install_release(node, fleet.new)
    fleet.wait_for_releases({fleet.old.name: 5, fleet.new.name: 5})
    assert "In effect" in fleet.run_fleet_command("set", setting)
    fleet.install_release(0, fleet.old)
    fleet.wait_for_new_version(*NODES)
    for node in (0, *range(5, LATE_NODE)):
        fleet.install_release(node, fleet.new)


def raise_level(fleet):
    assert "not yet" in fleet.run_fleet_command("activate", "--level", fleet.new.level, "--wait", 0)
    stragglers = ", ".join(map(fleet.get_device_id, (STRAGGLER, LATE_NODE)))
    expected_text = f"level {fleet.new.level} waits for more upgraded devices, such as {stragglers}"
    url = fleet.get_entry(GATEWAY).api_url
    wait_until(
        lambda: expected_text in " ".join(run_command("status", "--url", url).output.split())
    )
    assert fleet.get_fleet().protocol_level == fleet.old.level

    # A node of the old release can hold the role briefly, and must not be upgraded here.
    proposer = wait_until(
        lambda: [
            node for node in NODES[:LATE_NODE] if fleet.get_client(node).get_summary().proposer_ids
        ]
    )[0]
    fleet.stop_node(LATE_NODE)
    fleet.start_node(LATE_NODE, fleet.new)
    wait_until(fleet.get_client(LATE_NODE).list_devices)
    fleet.kill_nodes(proposer)
    fleet.start_node(proposer, fleet.new)
    wait_until(lambda: fleet.get_fleet().protocol_level == fleet.new.level)


def return_straggler(fleet):
    client, device_id = fleet.get_client(STRAGGLER), fleet.get_device_id(STRAGGLER)
    expected_text = f"level {fleet.new.level}, and release {fleet.old.name} speaks up to"
    wait_until(lambda: expected_text in (client.list_devices()[0].reason or ""))
    fleet.wait_for_new_version(*NODES[:STRAGGLER])
    assert client.get_forecast(device_id).source == "cluster"
    assert fleet.get_fleet().roster_size == len(NODES)
    fleet.install_release(STRAGGLER, fleet.new)


def refuse_downgrade_and_return_old_disk(fleet, old_data):
    fleet.stop_node(OLD_DISK_NODE)
    fleet.start_node(OLD_DISK_NODE, fleet.old)
    assert fleet.wait_for_exit(OLD_DISK_NODE) == 3
    assert "install a later release" in fleet.read_log(OLD_DISK_NODE).splitlines()[-1]
    data = fleet.get_directory(OLD_DISK_NODE) / "data"
    assert not list(data.glob("quarantine*"))
    shutil.rmtree(data)
    shutil.move(old_data, data)
    fleet.start_node(OLD_DISK_NODE, fleet.new)


@pytest.mark.parametrize("transport", ["stream", "dtls"])
@pytest.mark.parametrize("step", ["from_previous", "to_next"])
def test_a_fleet_is_upgraded_node_by_node_under_load(tmp_path, step, transport):
    source_directory = tmp_path / "release"
    if step == "from_previous":
        old = Release(PREVIOUS_RELEASE, PREVIOUS_LEVEL, extract_previous_release(source_directory))
        new, setting = CURRENT, "gossip_steps=2"
    else:
        new = Release(NEXT_RELEASE, NEXT_LEVEL, build_next_release(source_directory))
        old, setting = CURRENT, "next_setting=1"
    with closing(MixedFleet(tmp_path, transport, old, new)) as fleet:
        fleet.start_all()
        config, old_data = fleet.get_entry(OLD_DISK_NODE).config, tmp_path / "backup"
        fleet.run_release(old, "backup", config, "--output", old_data)
        skipped_count = count_epochs_without_version(fleet)
        with run_load(fleet) as served_versions:
            roll_forward_and_back(fleet, setting)
            raise_level(fleet)
            return_straggler(fleet)
            refuse_downgrade_and_return_old_disk(fleet, old_data)
            fleet.wait_for_new_version(*NODES)
        fleet.wait_for_releases({fleet.new.name: len(NODES)})
        assert count_epochs_without_version(fleet) == skipped_count
        assert all(
            versions and versions == sorted(versions) for versions in served_versions.values()
        )
        fleet.check_histories()
