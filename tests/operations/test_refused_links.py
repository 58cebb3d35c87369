"""A node whose running peers refuse it names that cause, and does not advise a recovery."""

import sys

import pytest

from meshfl.protocol.frames import WIRE_FORMAT_VERSION
from tests.support.commands import run_command
from tests.support.waiting import wait_until

NEXT_RELEASE_SCRIPT = """
import runpy, meshfl.protocol.frames
meshfl.protocol.frames.WIRE_FORMAT_VERSION += 1
runpy.run_module("meshfl", run_name="__main__")
"""


def wait_for_reason(fleet, client, node, expected_text):
    wait_until(lambda: all(expected_text in (d.reason or "") for d in client.list_devices()))
    output = run_command("status", "--url", client.url, "--json").output
    assert expected_text in output and expected_text in fleet.read_log(node)
    assert "meshfl recover" not in output


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_a_refused_node_names_its_revocation_or_its_wire_format(create_fleet, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    device_id, revoked_config = fleet.get_device_id(4), fleet.get_entry(4).config
    revoked_client = fleet.get_client(4)
    fleet.stop_node(4)
    result = run_command("device", "revoke", device_id, "--state", fleet.state, "--force")
    assert result.exit_code == 0, result.output
    fleet.start_node(4, config=revoked_config)
    wait_for_reason(fleet, revoked_client, 4, "which the operator revoked")
    gateway = fleet.get_client(0)
    wait_until(lambda: getattr(gateway.get_fleet().health, "revoked_peers", []) == ["node-4"])
    assert "with a revoked key: node-4" in run_command("status", "--url", gateway.url).stdout
    assert b"meshfl_fleet_revoked_peers 1.0" in gateway.send_request("GET", "/metrics")

    fleet.stop_node(3)
    command = [sys.executable, "-c", NEXT_RELEASE_SCRIPT, "node", fleet.get_entry(3).config]
    fleet.start_process(3, command)
    expected_text = f"wire format {WIRE_FORMAT_VERSION}, not {WIRE_FORMAT_VERSION + 1}"
    wait_for_reason(fleet, fleet.get_client(3), 3, expected_text)
