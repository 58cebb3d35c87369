"""What a command reports while the field links of its gateway's tree are idle."""

import asyncio
import shutil
from itertools import combinations, pairwise
from unittest.mock import AsyncMock, Mock

import pytest

from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node import majority_contact
from tests.support.commands import run_command
from tests.support.waiting import wait_until

DEVICE_IDS = [f"d{index:07}" for index in range(7)]


def start_idle_path(create_fleet):
    return start_idle_fleet(create_fleet, pairwise(DEVICE_IDS))


def start_idle_fleet(create_fleet, links):
    """Return a fleet of 7 devices, and their nodes in the order of DEVICE_IDS."""
    fleet = create_fleet(7, 7)
    rows = "\n".join(map(",".join, [("source", "target"), *links]))
    (fleet.directory / "fleet/links.csv").write_text(rows)
    shutil.rmtree(fleet.state)
    options = "--nodes", 7, "--round-interval", 900, "--transport", "dtls", "--state", fleet.state
    assert run_command("init", fleet.directory / "fleet", *options).exit_code == 0
    for node in range(7):
        fleet.start_node(node)
    for node in range(7):
        wait_until(lambda node=node: fleet.get_client(node).get_fleet().epoch >= 3, 180)
    nodes = sorted(range(7), key=fleet.get_device_id)
    wait_until(lambda: fleet.get_client(nodes[0]).get_changes(limit=0).reaches_majority)
    return fleet, nodes


def cut_link(fleet, first_node, second_node):
    names = [f"node-{second_node}"]
    fleet.send_command(first_node, BlockPeers(names, names))


def test_a_node_behind_a_distant_cut_claims_no_majority(create_fleet):
    """The gateway is at one end of the path, three links from the cut."""
    fleet, nodes = start_idle_path(create_fleet)
    options = "--state", fleet.state, "--url", fleet.get_client(nodes[0]).url
    assert "Published" in run_command("device", "publish", *options).output
    cut_link(fleet, nodes[2], nodes[3])
    output = run_command("link", "add", *DEVICE_IDS[4::2], *options).output
    assert "Published" not in output and "no contact with a majority" in output
    assert fleet.get_client(nodes[0]).get_changes(limit=0).change_count == 1


@pytest.mark.parametrize(("is_proposer", "silent_count"), [(True, 3), (True, 4), (False, 3)])
def test_a_gateway_with_silent_neighbors_claims_exactly_a_connected_majority(
    create_fleet, is_proposer, silent_count
):
    """Each of the 7 devices is linked to all others."""
    fleet, nodes = start_idle_fleet(create_fleet, combinations(DEVICE_IDS, 2))
    nodes.sort(key=lambda node: not fleet.get_client(node).get_summary().proposer_ids)
    fleet.kill_nodes(*nodes[-silent_count:])
    options = "--state", fleet.state, "--url", fleet.get_client(nodes[not is_proposer]).url
    output = run_command("device", "publish", *options).output
    assert ("Published" in output) == (silent_count == 3)
    assert ("no contact with a majority" in output) == (silent_count == 4)


def test_a_command_after_the_death_of_the_proposer_is_published(create_fleet):
    fleet, nodes = start_idle_fleet(create_fleet, combinations(DEVICE_IDS, 2))
    [proposer] = (node for node in nodes if fleet.get_client(node).get_summary().proposer_ids)
    fleet.kill_nodes(proposer)
    url = fleet.get_client((proposer + 1) % 7).url
    assert (
        "Published" in run_command("device", "publish", "--state", fleet.state, "--url", url).output
    )


def test_weather_behind_a_cut_claims_no_majority(create_fleet):
    fleet, nodes = start_idle_path(create_fleet)
    path = fleet.directory / "weather.csv"
    path.write_text("issue_time,timestamp,temperature_c\n2025-01-01T00:00Z,2025-01-01T01:00Z,5\n")
    options = path, "--state", fleet.state, "--url", fleet.get_client(nodes[0]).url
    assert "no contact" not in run_command("fleet", "weather", *options).output
    cut_link(fleet, nodes[0], nodes[1])
    assert "no contact with a majority" in run_command("fleet", "weather", *options).output


def test_a_failover_during_the_census_is_no_missing_majority(monkeypatch):
    """The query finds the proposer dead, so the gateway is an orphan at the second poll."""
    monkeypatch.setattr(majority_contact, "reaches_majority", Mock(side_effect=[True, False]))
    monkeypatch.setattr(
        majority_contact.MeshQueries, "poll_query", AsyncMock(return_value=(None, 0.0))
    )
    check = majority_contact.MajorityCheck(Mock(), is_forwarded=False)
    assert [asyncio.run(check.poll_result()) for _ in range(2)] == [None, None]
