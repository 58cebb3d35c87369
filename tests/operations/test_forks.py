"""Forks and duplicates on real nodes: their reports, and the repair in the manual."""

import os
import shutil
import signal

import pytest
from msgspec.structs import replace

from meshfl.api import roll_back_cluster
from meshfl.archive.layout import list_versions
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.config import read_config, read_provisioning, write_config
from meshfl.node.storage.export import open_snapshot
from tests.operations.test_staged_rollout import check_roster, start_nodes, write_device_ids
from tests.support.commands import run_command
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until


def wait_for_reason(fleet, node, prefix):
    client = fleet.get_client(node)
    wait_until(lambda: (client.list_devices()[0].reason or "").startswith(prefix))
    assert prefix in fleet.read_log(node)
    wait_until(lambda: (health := client.get_fleet().health) and health.fork_count)


def test_a_district_that_forks_from_its_first_disks_halts_and_is_rejoined(create_fleet, tmp_path):
    district, others = range(3), range(3, 7)
    options = "--installed", write_device_ids(tmp_path / "district.csv", district)
    fleet = create_fleet(7, 7, "uniform", "stream", options)
    data_directories = [fleet.get_directory(node) / "data" for node in district]
    start_nodes(fleet, range(7))
    fleet.wait_for_new_version(*range(7))
    check_roster(fleet, range(7))
    for node in others:
        fleet.send_command(node, BlockPeers(*[[f"node-{peer}" for peer in district]] * 2))
    fleet.kill_nodes(*district)
    for node, directory in enumerate(data_directories):
        shutil.rmtree(directory)
        run_command("format", fleet.get_entry(node).config, "--data-dir", directory)
    start_nodes(fleet, district)
    check_roster(fleet, district)
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    wait_until(lambda: all(fleet.get_client(node).get_fleet().health for node in district))
    timestamp = post_next_reading(client, device_id)
    forked_hashes = {version.record_hash for version in wait_until(client.list_versions)}

    for node in others:
        fleet.send_command(node, BlockPeers([], []))
    for node in district:
        wait_for_reason(fleet, node, "halted: fork")
    wait_for_reason(fleet, 3, "fork: a neighbor is on a superseded chain")
    highest_version = client.get_fleet().epoch
    assert client.list_versions() == []

    for node, directory in enumerate(data_directories):
        fleet.stop_node(node)
        run_command("recover", "--state", fleet.state, "--rejoin", "--data-dir", directory)
        fleet.start_node(node)
    check_roster(fleet, range(7))
    wait_until(lambda: fleet.get_client(3).list_devices()[0].reason is None)
    assert client.list_devices()[0].serving.version > highest_version
    assert client.get_forecast(device_id).origin == timestamp
    versions = [version for node in range(7) for version in fleet.get_client(node).list_versions()]
    assert len({v.record_hash for v in versions}) == len({v.round for v in versions})
    [copy_directory] = data_directories[0].glob("forked-*")
    with open_snapshot(copy_directory) as store:
        assert forked_hashes <= {
            stored.version.record_hash.hex() for stored in list_versions(store)
        }


def test_a_rejoin_keeps_the_versions_before_a_fork_that_is_many_proposers_old(
    create_fleet, tmp_path
):
    district, others, nodes = range(3), range(3, 8), range(8)
    options = "--installed", write_device_ids(tmp_path / "district.csv", district)
    fleet = create_fleet(8, 8, "uniform", "stream", options)
    data_directories = [fleet.get_directory(node) / "data" for node in district]

    def list_saved_versions(node):
        return {(v.cluster_id, v.version) for v in fleet.get_client(node).list_versions()}

    def list_proposers():
        return [node for node in nodes if fleet.get_client(node).get_summary().proposer_ids]

    start_nodes(fleet, district)
    expected = wait_until(lambda: len(saved := list_saved_versions(0)) >= 12 and saved)
    wait_until(lambda: all(expected <= list_saved_versions(node) for node in district))
    fleet.wait_for_new_version(*district)
    for node in district:
        fleet.processes[node].send_signal(signal.SIGSTOP)
        os.waitpid(fleet.processes[node].pid, os.WUNTRACED)
    for node, directory in enumerate(data_directories):
        shutil.copytree(directory, tmp_path / str(node))
    for node in district:
        fleet.processes[node].send_signal(signal.SIGCONT)
    start_nodes(fleet, others)
    # Three voters admit five blank disks in two epochs, and those serve in the first already.
    fleet.wait_for_new_version(*nodes)
    check_roster(fleet, nodes)
    for _ in range(33):
        proposer = wait_until(list_proposers)[0]
        fleet.stop_node(proposer)
        start_nodes(fleet, [proposer])
        fleet.wait_for_new_version(*nodes)

    for node in others:
        fleet.send_command(node, BlockPeers(*[[f"node-{peer}" for peer in district]] * 2))
    fleet.kill_nodes(*district)
    for node, directory in enumerate(data_directories):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / str(node), directory)
    start_nodes(fleet, district)
    check_roster(fleet, district)
    for node in others:
        fleet.send_command(node, BlockPeers([], []))
    for node in district:
        wait_until(lambda node=node: "halted: fork" in fleet.read_log(node))
        assert expected <= list_saved_versions(node)

    for node, directory in enumerate(data_directories):
        fleet.stop_node(node)
        run_command("recover", "--state", fleet.state, "--rejoin", "--data-dir", directory)
        fleet.start_node(node)
    wait_until(lambda: all(fleet.get_client(node).is_ready() for node in nodes))
    assert all(expected <= list_saved_versions(node) for node in district)
    [cluster] = roll_back_cluster(fleet.state, *max(expected), wait_seconds=120).clusters
    assert cluster.rollback.state == "committed"


@pytest.mark.parametrize("transport", ["stream", "dtls", "tls"])
def test_a_second_copy_of_a_node_is_reported_and_refused(create_fleet, tmp_path, transport):
    fleet = create_fleet(3, 3, "uniform", transport)
    # Unlike a root, both copies of this node start by dialing the same uplink.
    specs = [read_provisioning(fleet.get_entry(node).config).specs[0] for node in range(3)]
    node = max(range(3), key=lambda node: specs[node].election_rank)
    copy_directory = shutil.copytree(fleet.get_directory(node), fleet.state / "copy")
    config = read_config(config_path := copy_directory / "node.toml")
    mesh_listen, api_listen = (f"127.0.0.1:{port}" for port in allocate_ports(2))
    write_config(config_path, replace(config, mesh_listen=mesh_listen, api_listen=api_listen))
    fleet.start_all()
    fleet.start_node(3, config=config_path)
    wait_until(lambda: "halted: duplicate" in fleet.read_log(3))
    wait_for_reason(fleet, node, "duplicate: this node runs twice")
    assert f"duplicate: node-{node} runs twice" in "".join(map(fleet.read_log, range(3)))
    assert "a node that runs twice" in run_command("status", "--state", fleet.state).output
    fleet.wait_for_new_version(0, 1, 2)
