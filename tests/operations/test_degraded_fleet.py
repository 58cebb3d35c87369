"""Real node processes keep training through planned restarts and one bad disk."""

from contextlib import closing

import pytest

from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until


@pytest.fixture
def fleet(tmp_path):
    with closing(ProcessFleet(tmp_path, device_count=24, node_count=3)) as fleet:
        fleet.start_all()
        yield fleet


def test_planned_restarts_keep_the_quorum_and_a_crash_names_the_way_out(fleet):
    fleet.kill_nodes(2)
    fleet.wait_for_new_version(0, 1)
    for node in (0, 1):
        fleet.stop_node(node)
        fleet.start_node(node)
        fleet.wait_for_new_version(0, 1)
    fleet.kill_nodes(0)
    fleet.start_node(0)
    client = fleet.get_client(1)
    wait_until(lambda: "unplanned restarts" in (client.list_devices()[0].reason or ""))
    fleet.start_node(2)
    fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()


def test_a_full_or_frozen_disk_pauses_its_devices_only(fleet):
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    faults = {
        "full": NodeConditions(is_disk_full=True),
        "frozen": NodeConditions(write_delay_seconds=10),
    }
    for cause, conditions in faults.items():
        fleet.send_command(0, ApplyConditions(conditions))
        wait_until(lambda cause=cause: cause in (client.list_devices()[0].reason or ""))
        assert client.get_forecast(device_id).stale
        assert {device.state for device in client.list_devices()} == {"paused"}
        fleet.wait_for_new_version(1, 2)
        fleet.send_command(0, ApplyConditions())
        fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()
