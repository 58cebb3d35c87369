"""Two regions of three node processes each."""

import pytest

from meshfl.checker.capture import read_capture
from meshfl.groups.wire.messages import CatalogOffer
from meshfl.launcher.fault_commands import BlockPeers
from tests.support.running_fleet import find_proposer
from tests.support.waiting import wait_until

WEST_NODES, EAST_NODES = range(3), range(3, 6)


def list_group_ids(fleet, nodes):
    clusters = (c for node in nodes for c in fleet.get_client(node).get_fleet().clusters)
    return {cluster.group_id for cluster in clusters}


def block_peers(fleet, node, peers):
    names = [f"node-{peer}" for peer in peers]
    fleet.send_command(node, BlockPeers(send=names, receive=names))


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_groups_agree_after_a_cut_border_heals_and_a_root_dies(create_fleet, transport):
    fleet = create_fleet(24, 6, "uniform", transport, ["--region-size", 12])
    capture_directory = fleet.directory / "capture"
    for nodes in (WEST_NODES, EAST_NODES):
        for node in nodes:
            fleet.start_node(node, "--capture", capture_directory)
            block_peers(fleet, node, set(range(6)).difference(nodes))
        fleet.wait_for_new_version(*nodes)
    assert list_group_ids(fleet, range(6)) == {"r1-c1", "r2-c1"}
    proposer = find_proposer([fleet.get_client(node) for node in EAST_NODES])
    root_node = int(proposer.get_summary().name.removeprefix("node-"))
    for node in range(6):
        block_peers(fleet, node, ())
    fleet.kill_nodes(root_node)
    fleet.start_node(root_node, "--capture", capture_directory)
    wait_until(lambda: list_group_ids(fleet, range(6)) == {"r1-c1"})
    fleet.check_histories()
    payloads = (
        payload for path in capture_directory.iterdir() for *_, payload in read_capture(path)
    )
    assert CatalogOffer.__struct_config__.tag in {payload[1] for payload in payloads}
