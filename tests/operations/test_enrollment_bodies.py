"""Enrollment bodies on real nodes: few nodes keep them, and any gateway finds them."""

import shutil

import pytest

from meshfl.admin import gateways
from meshfl.admin.enrollment import NewDevice, enroll_devices
from meshfl.admin.enrollment_bodies import MissingEnrollmentError
from meshfl.admin.registry import open_operator_state, read_registry
from meshfl.node.options import ExitCode
from meshfl.node.storage.change_store import read_stored_enrollments
from meshfl.node.storage.export import open_snapshot
from tests.admin.test_mesh_changes import list_links
from tests.operations.test_change_conflicts import copy_state, run_device_command
from tests.support.commands import run_command
from tests.support.waiting import wait_until

NODE_COUNT = 6


def create_line(create_fleet, transport):
    """Return a running fleet whose nodes form a line, and their device identifiers."""
    fleet = create_fleet(NODE_COUNT, NODE_COUNT, "uniform", transport)
    device_ids = [
        read_registry(fleet.state).device_ids[record.initial_devices[0]]
        for record in read_registry(fleet.state).nodes
    ]
    for first in range(NODE_COUNT):
        for second in range(first + 2, NODE_COUNT):
            pair = device_ids[first], device_ids[second]
            assert run_command("link", "remove", *pair, "--state", fleet.state).exit_code == 0
    fleet.start_all()
    run_device_command(fleet.state, "publish")
    # A session outlasts the removal of its link.
    fleet.kill_nodes(*fleet.processes)
    fleet.start_all()
    return fleet, device_ids


def list_holders(fleet):
    holders = []
    for node, process in fleet.processes.items():
        if process.poll() is None:
            with open_snapshot(fleet.get_directory(node) / "data") as store:
                holders += [node] * len(list(read_stored_enrollments(store)))
    return holders


def select_gateway(fleet, node):
    return "--url", fleet.get_entry(node).api_url


def describe_nodes(state_directory):
    return [
        (record.entry.mesh_address, record.public_key, record.serial, record.certified_devices)
        for record in read_registry(state_directory).nodes
    ]


@pytest.mark.parametrize("transport", ["dtls", "stream"])
def test_a_restored_copy_finds_a_body_before_and_after_its_node_starts(create_fleet, transport):
    fleet, device_ids = create_line(create_fleet, transport)
    first_copy = copy_state(fleet)
    second_copy = shutil.copytree(first_copy, fleet.directory / "second")
    neighbors = "--neighbors", device_ids[-1]
    run_device_command(fleet.state, "enroll", "new", *neighbors, *select_gateway(fleet, 0))
    wait_until(lambda: list_holders(fleet) == [0, 1, 2])
    fleet.kill_nodes(0, 1)
    run_device_command(first_copy, "publish", *select_gateway(fleet, 5))
    assert describe_nodes(first_copy) == describe_nodes(fleet.state)
    for node in (0, 1, NODE_COUNT):
        fleet.start_node(node)
    fleet.get_device_id(NODE_COUNT)
    wait_until(lambda: list_holders(fleet) == [4, 5, NODE_COUNT])
    fleet.kill_nodes(5, NODE_COUNT)
    run_device_command(second_copy, "revoke", "new", *select_gateway(fleet, 0))
    assert describe_nodes(second_copy) == describe_nodes(fleet.state)
    fleet.start_node(5)
    wait_until(lambda: list_holders(fleet) == [])
    fleet.start_node(NODE_COUNT)
    wait_until(lambda: "revoked" in fleet.read_log(NODE_COUNT))
    fleet.kill_nodes(NODE_COUNT)
    fleet.wait_for_new_version(*range(NODE_COUNT))
    fleet.check_histories()


def test_a_revocation_stops_an_enrolled_node_through_distant_relays(create_fleet):
    fleet, device_ids = create_line(create_fleet, "dtls")
    gateway = select_gateway(fleet, 0)
    run_device_command(fleet.state, "enroll", "new", "--neighbors", device_ids[-1], *gateway)
    fleet.start_node(NODE_COUNT)
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == NODE_COUNT + 1)
    fleet.kill_nodes(3)
    run_device_command(fleet.state, "revoke", "new", *gateway)
    fleet.start_node(3)
    assert fleet.wait_for_exit(NODE_COUNT) == ExitCode.REVOKED
    wait_until(lambda: fleet.get_client(5).get_fleet().roster_size == NODE_COUNT)
    fleet.check_histories()


@pytest.mark.parametrize("command", [("device", "publish"), ("recover",)])
def test_a_copy_without_a_body_signs_nothing_until_it_revokes_that_node(
    create_fleet, monkeypatch, command
):
    monkeypatch.setattr(gateways, "MIN_SEARCH_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(gateways, "SEARCH_SECONDS_PER_HOP", 0.2)
    fleet = create_fleet(3, 3, "uniform", "dtls")
    fleet.start_all()
    device_id, lost_copy = fleet.get_device_id(0), copy_state(fleet)
    with open_operator_state(lost_copy) as state:
        enroll_devices(state, [NewDevice("lost", [device_id])])
        for gateway in gateways.find_gateways(state):
            gateway.upload_changes(state.registry.changes, 0)
    with pytest.raises(MissingEnrollmentError):
        run_device_command(fleet.state, "revoke", device_id)
    if command == ("recover",):
        fleet.kill_nodes(0, 1, 2)
    with pytest.raises(MissingEnrollmentError, match=r"node-3.*--revoke-missing"):
        run_command(*command, "--state", fleet.state)
    assert not read_registry(fleet.state).changes
    assert run_command(*command, "--state", fleet.state, "--revoke-missing").exit_code == 0
    if command == ("recover",):
        fleet.start_all()
    run_device_command(fleet.state, "enroll", "lost", "--neighbors", device_id)
    assert read_registry(fleet.state).device_ids[3:] == [None, "lost"]
    assert "-".join(sorted([device_id, "lost"])) in list_links(fleet.state)
    fleet.start_node(4)
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == 4)


def test_recover_takes_the_bodies_from_the_surviving_disks(create_fleet):
    fleet = create_fleet(3, 3, "uniform", "dtls")
    fleet.start_all()
    copy = copy_state(fleet)
    run_device_command(copy, "enroll", "new", "--neighbors", fleet.get_device_id(0))
    fleet.kill_nodes(0, 1, 2)
    assert run_command("recover", "--state", fleet.state).exit_code == 0
    assert describe_nodes(fleet.state) == describe_nodes(copy)
