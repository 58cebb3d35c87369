"""What one gateway reports about other regions."""

import socket
from contextlib import closing, suppress

import pytest

from meshfl.admin.change_signing import issue_change
from meshfl.admin.discovery import connect_fleet
from meshfl.admin.regional_changes import open_regional_changes
from meshfl.client.fleet import FleetClient
from meshfl.node.changes import BorderChange
from meshfl.node.options import ExitCode
from tests.operations.test_change_conflicts import copy_state
from tests.regions.support import TownFleet
from tests.support.commands import revoke_devices, run_command
from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until


def test_the_metrics_of_one_gateway_cover_each_region(tmp_path):
    bridges = [((0, 0), (1, 0)), ((0, 0), (2, 0))]
    with closing(TownFleet(tmp_path, [4, 3, 5], 3, bridges)) as fleet:
        fleet.start_all()
        [gateway_node] = fleet.list_nodes("a")
        gateway = fleet.get_client(gateway_node)

        def count_training(region):
            return get_metric(gateway, "meshfl_fleet_devices", region=region, state="training")

        def get_unreachable(region):
            return get_metric(gateway, "meshfl_fleet_region_unreachable", region=region)

        wait_until(lambda: list(map(count_training, "abc")) == [4, 3, 5])
        assert b'region="b"' not in gateway.send_request("GET", "/metrics?other_regions=false")
        fleet.kill_nodes(*fleet.list_nodes("b"))
        wait_until(lambda: list(map(get_unreachable, "abc")) == [0, 1, 0])
        wait_until(lambda: list(map(count_training, "abc")) == [4, None, 5])
        fleet.stop_node(gateway_node)
        assert "Traceback" not in fleet.read_log(gateway_node)


def test_a_wholly_revoked_region_is_not_unreachable(tmp_path):
    bridges = [((0, 0), (1, 0)), ((0, 0), (2, 0))]
    with closing(TownFleet(tmp_path, [3, 3, 3], 3, bridges)) as fleet:
        revoke_devices(fleet.state, fleet.towns[1], "--force")
        nodes = [*fleet.list_nodes("a"), *fleet.list_nodes("c")]
        for node in nodes:
            fleet.start_node(node)
        fleet.wait_for_new_version(*nodes)
        fleet.run_command("device", "publish")
        gateway, name = fleet.get_client(nodes[0]), "meshfl_fleet_region_unreachable"
        wait_until(lambda: get_metric(gateway, name, region="c") == 0)
        # The first poll of a region can take a whole search for its route.
        with suppress(AssertionError):
            wait_until(lambda: get_metric(gateway, name, region="b") is not None, 120)
        assert not get_metric(gateway, name, region="b")
        assert gateway.get_summary().region_names == ["a", "c"]


def test_the_revocation_of_a_running_region_ends_its_polls_in_all_others(tmp_path):
    """The region "c" has no link to "b"."""
    bridges = [((0, 0), (1, 0)), ((0, 0), (2, 0))]
    with closing(TownFleet(tmp_path, [3, 3, 3], 3, bridges)) as fleet:
        fleet.start_all()
        [gateway_node], name = fleet.list_nodes("c"), "meshfl_fleet_region_unreachable"
        gateway = fleet.get_client(gateway_node)
        wait_until(lambda: get_metric(gateway, name, region="b") == 0)
        revoke_devices(fleet.state, fleet.towns[1], "--url", gateway.url)
        wait_until(lambda: get_metric(gateway, name, region="b") is None)
        assert [region.region for region in FleetClient([gateway]).get_status().regions] == [
            "a",
            "c",
        ]


def test_a_publication_lists_a_region_with_devices_again(tmp_path):
    """A copy that lacked the devices of "b" has announced it as revoked."""
    with closing(TownFleet(tmp_path, [3, 3], 2, [((0, 0), (1, 0))])) as fleet:
        fleet.start_all()
        with open_regional_changes(fleet.state) as changes:
            state = changes.open_region("a")
            issue_change(state, lambda number: BorderChange(number, [], [], revoked_regions=["b"]))
            state.save_registry()
        gateway = fleet.get_client(0)
        assert gateway.get_summary().region_names == ["a"]
        fleet.run_command("device", "publish", "--url", gateway.url)
        assert gateway.get_summary().region_names == ["a", "b"]


def test_a_publication_stops_a_region_that_was_down_at_its_revocation(tmp_path):
    with closing(TownFleet(tmp_path, [3, 3], 2, [((0, 0), (1, 0))])) as fleet:
        [node] = fleet.list_nodes("b")
        config, client = fleet.get_entry(node).config, fleet.get_client(node)
        fleet.start_all()
        fleet.stop_node(node)
        revoke_devices(fleet.state, fleet.towns[1], "--force")
        fleet.start_node(node, config=config)
        wait_until(client.get_summary)
        fleet.run_command("device", "publish")
        assert fleet.processes[node].wait(60) == ExitCode.REVOKED


def test_an_outdated_copy_lists_no_revoked_region_again(tmp_path):
    with closing(TownFleet(tmp_path, [3, 3], 2, [((0, 0), (1, 0))])) as fleet:
        [node], copy = fleet.list_nodes("a"), copy_state(fleet)
        fleet.start_node(node)
        gateway = fleet.get_client(node)
        wait_until(gateway.get_summary)
        revoke_devices(fleet.state, fleet.towns[1], "--force")
        assert "Adopted" in run_command("device", "publish", "--state", copy).output
        assert gateway.get_summary().region_names == ["a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_an_outdated_copy_hides_no_region_that_has_other_devices(tmp_path):
    with closing(TownFleet(tmp_path, [3, 3], 2, [((0, 0), (1, 0))])) as fleet:
        [node], copy = fleet.list_nodes("a"), copy_state(fleet)
        fleet.run_command("device", "enroll", "new", "--neighbors", fleet.towns[1][0])
        fleet.start_node(node)
        gateway = fleet.get_client(node)
        wait_until(gateway.get_summary)
        revoke_devices(copy, fleet.towns[1], "--force")
        assert gateway.get_summary().region_names == ["a", "b"]


def test_a_former_border_peer_is_not_named_for_a_revoked_index_of_this_region(tmp_path):
    bridges = [((0, member), (1, 0)) for member in range(4)]
    with closing(TownFleet(tmp_path, [4, 4], 8, bridges)) as fleet:
        fleet.start_all()
        west_nodes, east_nodes = fleet.list_nodes("a"), fleet.list_nodes("b")
        east_ids = [fleet.get_device_id(node) for node in east_nodes]
        border_index = east_ids.index(fleet.towns[1][0])
        # With one device per node, the nodes at one position have the same device index.
        index = (border_index + 1) % 4
        fleet.stop_node(east_nodes[index])
        fleet.run_command("device", "revoke", east_ids[index])
        west_id = fleet.get_device_id(west_nodes[index])
        fleet.run_command("link", "remove", west_id, east_ids[border_index])
        border_node = east_nodes[border_index]
        fleet.wait_for_new_version(border_node)
        assert f"node-{west_nodes[index]} is revoked" not in fleet.read_log(border_node)
        assert not wait_until(
            lambda: fleet.get_client(border_node).get_fleet().health
        ).revoked_peers


def test_a_dead_gateway_hides_no_region_that_another_reaches(tmp_path):
    with (
        closing(TownFleet(tmp_path, [3, 3], 2, [((0, 0), (1, 0))])) as fleet,
        socket.socket() as dead,
    ):
        dead.bind(("127.0.0.1", 0))
        fleet.start_all()
        [gateway] = fleet.list_nodes("b")
        urls = [f"http://127.0.0.1:{dead.getsockname()[1]}", fleet.get_entry(gateway).api_url]
        client = connect_fleet(fleet.state, urls=urls)
        wait_until(lambda: [region.roster_size for region in client.get_status().regions] == [3, 3])
