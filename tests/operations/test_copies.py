"""Two running copies of a real node, of which no neighbor reaches both."""

import shutil

from msgspec.structs import replace

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.registry import read_registry
from meshfl.consensus.boots import FIELD_NAMED_NODE_COUNT
from meshfl.host.group_commit import GroupCommit
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.config import read_config, write_config
from meshfl.node.storage.export import open_snapshot
from tests.operations.test_change_conflicts import run_device_command
from tests.support.waiting import wait_until

ORIGINAL, COPY = 4, 5


def edit_config(path, **fields):
    write_config(path, replace(read_config(path), **fields))


def block_nodes(fleet, nodes, blocked_nodes):
    for node in nodes:
        fleet.send_command(node, BlockPeers(*[[f"node-{peer}" for peer in blocked_nodes]] * 2))


def prepare_copy(fleet, original=ORIGINAL):
    """Link the original to nodes 0 and 1, and the copy to 2 and 3. Return its path and client."""
    paths = [fleet.get_directory(node) / "node.toml" for node in (*range(4), original)]
    copy_path = shutil.copytree(paths[ORIGINAL].parent, fleet.state / "copy") / "node.toml"
    mesh_listen, api_listen = (f"127.0.0.1:{port}" for port in allocate_ports(2))
    edit_config(copy_path, mesh_listen=mesh_listen, api_listen=api_listen)
    for path, peers in (paths[ORIGINAL], (0, 1)), (copy_path, (2, 3)):
        edit_config(path, peers={f"node-{n}": fleet.get_entry(n).mesh_address for n in peers})
    for path in paths[2:4]:
        edit_config(path, peers=read_config(path).peers | {f"node-{original}": mesh_listen})
    return copy_path, connect_fleet(fleet.state, urls=[f"http://{api_listen}"]).nodes[0]


def test_connected_copies_are_reported_and_start_no_further_rounds(create_fleet):
    fleet = create_fleet(5, 5, "uniform", "stream", ("--round-interval", 900))
    copy_path, _ = prepare_copy(fleet)
    for node in range(5):
        fleet.start_node(node)
    client = fleet.get_client(ORIGINAL)
    wait_until(lambda: (serving := client.list_devices()[0].serving) and serving.round >= 3)
    fleet.start_node(COPY, config=copy_path)
    wait_until(lambda: "duplicate" in (client.list_devices()[0].reason or ""))
    first_epoch, first_count = client.get_fleet().epoch, count_censuses(fleet)
    wait_until(lambda: count_censuses(fleet) >= first_count + 4)
    assert client.get_fleet().epoch <= first_epoch + 1


def count_censuses(fleet):
    return sum(path.read_text().count('"census"') for path in fleet.directory.glob("*.jsonl"))


def test_a_small_enrolled_node_is_named_and_keeps_a_bare_majority(create_fleet):
    fleet = create_fleet(257, 2)
    fleet.start_all()
    smaller, larger = sorted(range(2), key=lambda node: fleet.get_entry(node).device_count)
    fleet.kill_nodes(smaller)
    fleet.wait_for_new_version(larger)
    run_device_command(fleet.state, "enroll", "new", "--neighbors", fleet.get_device_id(larger))
    fleet.start_node(2)
    wait_until(lambda: fleet.get_client(larger).get_fleet().roster_size == 258)
    for _ in range(2):
        fleet.wait_for_new_version(larger)
    fleet.stop_node(larger)
    with open_snapshot(fleet.get_directory(larger) / "data") as store:
        assert (2, 0) in GroupCommit(store).newest_epoch.boots


def test_a_copy_takes_the_vote_of_the_original_until_it_stops(create_fleet):
    fleet = create_fleet(5, 5)
    copy_path, copy_client = prepare_copy(fleet)
    fleet.start_all()

    def get_epoch(node):
        return fleet.get_client(node).get_fleet().epoch

    block_nodes(fleet, [ORIGINAL], [0, 1])
    fleet.start_node(COPY, config=copy_path)
    wait_until(lambda: copy_client.list_devices()[0].serving)
    fleet.wait_for_new_version(0, 1)
    block_nodes(fleet, [0, 1], [2, 3])
    wait_until(lambda: fleet.get_client(0).list_devices()[0].state == "paused")
    block_nodes(fleet, [ORIGINAL], [])
    wait_until(lambda: get_epoch(ORIGINAL) == get_epoch(0) == get_epoch(1))
    expected_epoch = get_epoch(0)
    for _ in range(6):
        fleet.wait_for_new_version(2, 3)
    assert get_epoch(0) == expected_epoch

    fleet.kill_nodes(COPY)
    block_nodes(fleet, [0, 1], [])
    fleet.wait_for_new_version(*range(5))
    fleet.kill_nodes(2, 3)
    fleet.wait_for_new_version(0, 1, ORIGINAL)


def test_a_bare_majority_resumes_once_a_copy_has_stopped(create_fleet):
    fleet = create_fleet(5, 5)
    copy_path, _ = prepare_copy(fleet)
    fleet.start_all()
    fleet.kill_nodes(1, 3)
    fleet.wait_for_new_version(0, 2, ORIGINAL)
    fleet.start_node(COPY, config=copy_path)
    client = fleet.get_client(0)
    wait_until(lambda: "no quorum" in (client.list_devices()[0].reason or ""))
    fleet.kill_nodes(COPY)
    for _ in range(3):
        fleet.wait_for_new_version(0, 2, ORIGINAL)


def test_two_confirmed_copies_of_an_unnamed_node_do_not_fork_the_chain(create_fleet):
    fleet, unnamed = create_fleet(4, 4, "uniform", "dtls"), FIELD_NAMED_NODE_COUNT
    device_ids = read_registry(fleet.state).device_ids
    # The nodes in between never start, so no roster admits them.
    rows = [f"new-{node},{device_ids[node % 4]}" for node in range(4, unnamed)]
    path = fleet.directory / "new.csv"
    path.write_text("\n".join(["device_id,neighbors", *rows, f"last,{' '.join(device_ids)}"]))
    run_device_command(fleet.state, "enroll", "--from", path)
    copy_path, copy_client = prepare_copy(fleet, unnamed)
    for node in (*range(4), unnamed):
        fleet.start_node(node)
    fleet.wait_for_new_version(*range(4), unnamed)
    block_nodes(fleet, [unnamed], [2, 3])
    fleet.start_node(COPY, config=copy_path)
    block_nodes(fleet, [COPY], [0, 1])
    wait_until(lambda: copy_client.list_devices()[0].serving)
    block_nodes(fleet, [0, 1], [2, 3])
    expected = "no quorum: 3 voters present, 4 required"
    for client in fleet.get_client(unnamed), copy_client:
        wait_until(lambda client=client: expected in (client.list_devices()[0].reason or ""))

    fleet.kill_nodes(COPY)
    block_nodes(fleet, [0, 1], [])
    fleet.wait_for_new_version(*range(4), unnamed)
