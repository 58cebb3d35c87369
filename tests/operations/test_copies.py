"""Two running copies of a real node, of which no neighbor reaches both."""

import shutil

from msgspec.structs import replace

from meshfl.admin.discovery import connect_fleet
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.config import read_config, write_config
from tests.support.waiting import wait_until

ORIGINAL, COPY = 4, 5


def edit_config(path, **fields):
    write_config(path, replace(read_config(path), **fields))


def block_nodes(fleet, nodes, blocked_nodes):
    for node in nodes:
        fleet.send_command(node, BlockPeers(*[[f"node-{peer}" for peer in blocked_nodes]] * 2))


def test_a_copy_takes_the_vote_of_the_original_until_it_stops(create_fleet):
    fleet = create_fleet(5, 5)
    paths = [fleet.get_directory(node) / "node.toml" for node in range(5)]
    copy_path = shutil.copytree(paths[ORIGINAL].parent, fleet.state / "copy") / "node.toml"
    mesh_listen, api_listen = (f"127.0.0.1:{port}" for port in allocate_ports(2))
    edit_config(copy_path, mesh_listen=mesh_listen, api_listen=api_listen)
    for path, peers in (paths[ORIGINAL], (0, 1)), (copy_path, (2, 3)):
        edit_config(path, peers={f"node-{n}": fleet.get_entry(n).mesh_address for n in peers})
    for path in paths[2:4]:
        edit_config(path, peers=read_config(path).peers | {"node-4": mesh_listen})
    fleet.start_all()

    def get_epoch(node):
        return fleet.get_client(node).get_fleet().epoch

    block_nodes(fleet, [ORIGINAL], [0, 1])
    fleet.start_node(COPY, config=copy_path)
    copy_client = connect_fleet(fleet.state, urls=[f"http://{api_listen}"]).nodes[0]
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
