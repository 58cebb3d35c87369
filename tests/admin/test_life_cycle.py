"""`meshfl device` against real nodes."""

import math
import time
from datetime import UTC, datetime, timedelta

import pytest
from msgspec import json

from meshfl.admin.registry import open_operator_state
from meshfl.admin.renewal import renew_certificates
from meshfl.admin.revocation import revoke_devices
from meshfl.client.node import NodeError
from meshfl.client.schema import Reading
from meshfl.errors import InputError
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.credentials import Credentials
from meshfl.node.options import ExitCode
from tests.support.commands import run_command
from tests.support.running_fleet import get_metric
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

START = datetime(2024, 1, 1, tzinfo=UTC)
READINGS = [
    Reading(START + timedelta(minutes=15 * step), 5 + math.sin(step / 15)) for step in range(400)
]


def change_fleet(fleet, *arguments, expected_text="Published to 1 "):
    """Run `meshfl device`, publishing to node-0 alone so that the mesh must spread the change."""
    options = ["--state", fleet.state, "--url", fleet.get_entry(0).api_url]
    if expected_text.startswith("Published"):
        wait_until(lambda: fleet.get_client(0).get_changes(limit=0).reaches_majority)
    result = run_command("device", *arguments, *options)
    assert result.exit_code == 0 and expected_text in result.output
    return result.output


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_enroll_replace_and_revoke_with_one_device_per_node(create_fleet, monkeypatch, transport):
    fleet = create_fleet(3, 3, "uniform", transport)
    fleet.start_all()
    device_ids = [fleet.get_device_id(node) for node in range(3)]
    change_fleet(fleet, "enroll", "pole/7 {ü}", "--neighbors", ",".join(device_ids[1:]))
    fleet.start_node(3)
    fleet.get_client(3).post_readings(fleet.get_device_id(3), READINGS)
    fleet.wait_for_new_version(0, 1, 2, 3)
    assert fleet.get_client(3).get_forecast("pole/7 {ü}").source == "cluster"

    old_config = fleet.get_entry(2).config
    change_fleet(fleet, "replace", device_ids[2], "--address", f"127.0.0.1:{allocate_ports(1)[0]}")
    assert fleet.wait_for_exit(2) == ExitCode.REVOKED
    fleet.start_node(2, config=old_config)
    assert fleet.wait_for_exit(2) == ExitCode.REVOKED
    fleet.start_node(2)
    fleet.wait_for_new_version(0, 2)
    assert fleet.get_device_id(2) == device_ids[2]

    monkeypatch.setattr("meshfl.admin.gateways.COMMIT_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    assert "An epoch has committed" in change_fleet(fleet, "revoke", device_ids[1])
    assert fleet.wait_for_exit(1) == ExitCode.REVOKED
    fleet.wait_for_new_version(0, 2, 3)
    assert get_metric(fleet.get_client(3), "meshfl_peer_up", peer="node-1") is None
    wait_until(lambda: get_metric(fleet.get_client(3), "meshfl_peer_up", peer="node-2"))
    fleet.check_histories()


def test_changes_on_shared_nodes_are_durable_and_need_no_quorum(create_fleet):
    fleet = create_fleet(10, 2)
    fleet.start_all()
    client = fleet.get_client(1)
    revoked_id, reset_id, *_ = (device.device_id for device in client.list_devices())
    change_fleet(fleet, "enroll", "new", "--node", "node-1", "--neighbors", fleet.get_device_id(0))
    change_fleet(fleet, "replace", reset_id)
    wait_until(lambda: client.get_device("new"))
    client.post_readings("new", READINGS)
    fleet.wait_for_new_version(0, 1)

    fleet.send_command(0, BlockPeers(["node-1"], ["node-1"]))
    wait_until(lambda: get_metric(client, "meshfl_peer_up", peer="node-0") == 0)
    wait_until(lambda: not fleet.get_client(0).get_changes(limit=0).reaches_majority)
    output = change_fleet(fleet, "revoke", revoked_id, expected_text="no contact with a majority")
    assert "no epoch has committed" in output and "Published" not in output
    fleet.processes[0].kill()
    fleet.wait_for_exit(0)
    assert client.get_device(revoked_id)
    fleet.start_node(0)
    wait_until(lambda: get_metric(client, "meshfl_device_changes") == 3)
    fleet.wait_for_new_version(0, 1)
    fleet.check_histories()

    fleet.start_node(1)
    assert revoked_id not in {device.device_id for device in wait_until(client.list_devices)}
    assert client.get_forecast("new").origin == READINGS[-1].timestamp


def test_running_node_loads_a_renewed_certificate_and_refuses_foreign_changes(create_fleet):
    fleet, other_fleet = create_fleet(4, 2), create_fleet(4, 2)
    fleet.start_node(0)
    client, metric = fleet.get_client(0), "meshfl_certificate_expiry_timestamp_seconds"
    wait_until(client.get_fleet)
    foreign_certificate = (other_fleet.get_directory(0) / "node.crt").read_bytes()
    (fleet.get_directory(0) / "node.crt").write_bytes(foreign_certificate)
    wait_until(lambda: "ignoring the changed node.crt" in fleet.read_log(0))
    run_command("device", "renew", "--state", fleet.state, "--days", 9000)
    wait_until(lambda: get_metric(client, metric) > time.time() + 8999 * 86400)
    fleet.start_node(1)
    fleet.wait_for_new_version(0, 1)

    with open_operator_state(other_fleet.state) as other_state:
        revoke_devices(other_state, [fleet.get_device_id(0)])
    with pytest.raises(NodeError, match="not from this fleet's authority"):
        client.send_request("POST", "/v1/changes", json.encode(other_state.registry.changes))
    assert len(client.list_devices()) == 2


def test_expired_certificate_is_reported_with_the_fix(create_fleet):
    fleet = create_fleet(3, 1)
    with open_operator_state(fleet.state) as state:
        renew_certificates(state, [], validity_days=-1)
    warning = Credentials(fleet.get_directory(0)).certificate.describe_expiry()
    assert "certificate expired on" in warning and "meshfl device renew" in warning


def test_invalid_changes_leave_the_registry_unchanged(create_fleet):
    fleet = create_fleet(4, 2)
    with open_operator_state(fleet.state) as state:
        known_id = state.registry.device_ids[0]
    registry = (fleet.state / "operator/registry.msgpack").read_bytes()
    used_address = fleet.get_entry(1).mesh_address
    for arguments, message in (
        (["enroll", known_id, "--neighbors", known_id], "in use"),
        (["enroll", "new", "--neighbors", "absent"], "no device 'absent'"),
        (["enroll", "new", "--neighbors", known_id, "--node", "node-9"], "no node 'node-9'"),
        (["enroll", "new", "--neighbors", known_id, "--address", used_address], "of node-1"),
        (["replace", known_id, "--address", "a.invalid:7"], "--whole-node"),
        (["revoke", "absent"], "no device 'absent'"),
    ):
        with pytest.raises(InputError, match=message):
            run_command("device", *arguments, "--state", fleet.state)
    assert (fleet.state / "operator/registry.msgpack").read_bytes() == registry
    result = run_command("device", "revoke", known_id, "--state", fleet.state)
    assert "no running node was reached" in result.output
    assert run_command("device", "publish", "--state", fleet.state).exit_code == 1
