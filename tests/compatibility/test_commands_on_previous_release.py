"""The operator's machine is upgraded first, so its commands meet nodes of the previous release."""

from contextlib import closing

import pytest

from meshfl import api
from meshfl.errors import MeshflError
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.protocol.status import NO_QUORUM
from tests.compatibility.previous_release import (
    PREVIOUS_LEVEL,
    PREVIOUS_RELEASE,
    extract_previous_release,
)
from tests.compatibility.test_rolling_upgrade import CURRENT, NODES, MixedFleet, Release
from tests.operations.test_change_conflicts import copy_state, run_device_command
from tests.support.commands import run_command
from tests.support.waiting import wait_until


def test_no_report_and_no_resolution_rests_on_a_field_that_the_nodes_omit(tmp_path):
    source_directory = extract_previous_release(tmp_path / "previous")
    previous = Release(PREVIOUS_RELEASE, PREVIOUS_LEVEL, source_directory)
    with closing(MixedFleet(tmp_path, "stream", previous, CURRENT)) as fleet:
        fleet.start_all()
        assert run_command("upgrade", "--state", fleet.state).exit_code == 0
        copy, urls = copy_state(fleet), [fleet.get_entry(node).api_url for node in NODES]
        client, names = fleet.get_client(9), [f"node-{node}" for node in NODES[:9]]
        fleet.send_command(9, BlockPeers(names, names))
        wait_until(lambda: NO_QUORUM in (client.get_summary().groups[0].reason or ""))
        fleet.wait_for_new_version(*NODES[:9])
        assert "Published" in run_device_command(fleet.state, "publish", "--url", urls[0])
        assert "no contact" in run_device_command(fleet.state, "publish", "--url", urls[9])

        api.set_frozen(fleet.state, True, urls=urls[9:], wait_seconds=0)
        assert api.set_settings(copy, {"gossip_steps": 2}, urls=urls[:1])
        arguments = "publish", "--keep", "local", "--url", urls[9]
        with pytest.raises(MeshflError, match="restart one node with this release"):
            run_device_command(fleet.state, *arguments)
        for node in NODES[:9]:
            fleet.send_command(node, BlockPeers(["node-9"], ["node-9"]))
        fleet.stop_node(9)
        fleet.start_node(9, CURRENT)
        wait_until(client.get_fleet)
        with pytest.raises(MeshflError, match="have the newest epoch"):
            run_device_command(fleet.state, *arguments, "--url", urls[0])
        for node in NODES[:9]:
            fleet.send_command(node, BlockPeers([], []))
        wait_until(lambda: client.get_fleet().changed_settings)
        with pytest.raises(MeshflError, match="also pass a node that stores it"):
            run_device_command(fleet.state, *arguments)
        run_device_command(fleet.state, *arguments, "--url", urls[0])
        wait_until(lambda: client.get_fleet().clusters[0].frozen)
        assert client.get_fleet().changed_settings == {"gossip_steps": 1}
