"""`meshfl status` and the dashboard through one node, over TLS."""

from datetime import UTC, datetime, timedelta
from itertools import product
from types import SimpleNamespace

import pytest

from meshfl.admin.discovery import connect_fleet
from meshfl.client.fleet import FleetClient
from meshfl.client.schema import Reading
from meshfl.dashboard import clusters
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.protocol.levels import RELEASE
from tests.operations.dashboard_page import get_text, open_dashboard, search_device
from tests.support.browser import start_browser
from tests.support.commands import run_command
from tests.support.waiting import wait_until


def control_fleet(fleet, *arguments):
    assert run_command("fleet", *arguments, "--state", fleet.state, "--wait", 60).exit_code == 0


def find_gateway(fleet):
    """Return a node, and a cluster without a member on it."""
    for node in fleet.processes:
        client = fleet.get_client(node)
        hosted_ids = {device.cluster_id for device in client.list_devices()}
        for cluster in client.get_fleet().clusters:
            if cluster.cluster_id not in hosted_ids:
                return node, cluster
    raise AssertionError("every node has members of all clusters")


def test_gateway_shows_faults_first_and_unknown_states_as_unknown(create_fleet):
    fleet = create_fleet(100, 5, "regional")
    fleet.enable_remote_api()
    fleet.start_all()
    node, remote_cluster = find_gateway(fleet)
    others = [other for other in fleet.processes if other != node]
    stuck_id, now = fleet.get_device_id(others[0]), datetime.now(UTC)
    readings = [Reading(now - timedelta(minutes=15 * step), 5.0) for step in range(120)]
    connect_fleet(fleet.state).find_node(stuck_id).post_readings(stuck_id, readings)
    options = "--state", fleet.state, "--url", fleet.get_entry(node).api_url
    map_options = "--fleet", fleet.directory / "fleet"
    cluster_id, version = remote_cluster.cluster_id, remote_cluster.version
    for arguments in (["freeze"], ["rollback", "--cluster", cluster_id, "--version", version]):
        control_fleet(fleet, *arguments, "--url", fleet.get_entry(node).api_url)
        # The command rewrites nodes.json with the URLs of `init`.
        fleet.enable_remote_api()
    rollback = f"Rollback of {cluster_id} to version {version}: committed"

    with start_browser() as browser:

        def wait_for_text(element_id, text):
            wait_until(lambda: text in get_text(browser, element_id))

        with open_dashboard(browser, *options):
            search_device(browser, stuck_id)
            wait_for_text("selection", f"{stuck_id}: paused (cluster ")
            assert f"release {RELEASE}, distances " in get_text(browser, "selection")
        token_options = (
            "--token-file",
            fleet.state / "api.token",
            "--ca-file",
            fleet.state / "ca.crt",
        )
        with open_dashboard(browser, *options[2:], *token_options):
            search_device(browser, stuck_id)
            wait_for_text("selection", "It may be on another node")
        with open_dashboard(browser, *options[2:], *token_options, *map_options):
            search_device(browser, stuck_id)
            wait_for_text("selection", f"{stuck_id}: unknown")
        with open_dashboard(browser, *options, *map_options):
            wait_for_text("notice", rollback)
            wait_for_text("alert", f"sensors may be stuck, such as {stuck_id}")
            assert "frozen" not in get_text(browser, "alert")
            assert "unknown (80)" in get_text(browser, "legend")
            search_device(browser, stuck_id.upper())
            wait_for_text("selection", f"{stuck_id}: paused (cluster ")
            info = fleet.get_client(node).get_fleet()
            assert info.health.worst_devices[0].device_id == stuck_id
            assert get_text(browser, "clusters").count("frozen") == len(info.clusters)
            output = run_command("status", *options).stdout
            assert rollback in output
            assert f"frozen; {remote_cluster.member_count} unknown" in output

            killed_id = fleet.get_device_id(others[-1])
            fleet.kill_nodes(others.pop())
            wait_for_text("alert", "whole fleet: 20 devices missed the last round")
            search_device(browser, killed_id)
            wait_for_text("selection", f"{killed_id}: unreachable: it did not answer")
            names = [f"node-{other}" for other in others]
            fleet.send_command(node, BlockPeers(names, names))
            wait_for_text("alert", "20 paused: no quorum")
            wait_for_text("health", "Unknown: no report")
            assert "whole fleet: unknown" in run_command("status", *options).stdout
            fleet.send_command(node, BlockPeers())
            wait_for_text("health", "20 absent")

            fleet.kill_nodes(node, *others)
            wait_for_text("health", "Unknown: no node responds")
            assert get_text(browser, "worst-devices") == ""
            assert "unreachable (20)" in get_text(browser, "legend")


def test_new_dashboard_finds_the_versions_of_a_long_frozen_cluster(create_fleet, monkeypatch):
    monkeypatch.setattr(clusters, "MAX_CHAIN_LENGTH", 3)
    fleet = create_fleet(100, 6, "regional")
    fleet.start_all()
    client = FleetClient([fleet.get_client(node) for node in fleet.processes])
    wait_until(lambda: min(cluster.round for cluster in client.get_fleet().clusters) >= 3)
    pairs = product(client.nodes, [cluster.cluster_id for cluster in client.get_fleet().clusters])
    gateway, cluster_id = min(
        pairs, key=lambda pair: len(pair[0].list_versions(cluster_id=pair[1]))
    )
    control_fleet(fleet, "freeze", "--cluster", cluster_id)
    [frozen] = [cluster for cluster in client.get_fleet().clusters if cluster.frozen]
    limit = 3 * len(client.get_fleet().clusters)
    wait_until(lambda: sum(v.version > frozen.version for v in client.list_versions()) > 2 * limit)
    for queried in (client, FleetClient([gateway])):
        tracker = clusters.ClusterTracker()
        tracker.update_details(queried.get_fleet(), queried.get_summaries())
        assert [bool(link.witnesses) for link in tracker.details[cluster_id].chain] == [True] * 3


@pytest.mark.parametrize(("epoch", "expected"), [(2, False), (3, True)])
def test_only_the_head_of_the_newest_epoch_may_lack_its_witnesses(epoch, expected):
    chain = [clusters.ChainLink(1, 1, "a", None, ["d0"]), clusters.ChainLink(2, 2, "b", None, [])]
    assert clusters.lacks_versions(chain, SimpleNamespace(round=2), epoch) == expected
