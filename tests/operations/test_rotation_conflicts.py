"""`meshfl ca rotate` with a second copy of the state directory, and with revoked nodes."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import pytest

from meshfl.admin import rotation
from meshfl.errors import InputError, MeshflError
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.authority_files import read_history
from meshfl.node.options import ExitCode
from tests.operations.test_change_conflicts import copy_state, run_device_command
from tests.operations.test_refused_links import wait_for_reason
from tests.operations.test_renewal import wait_for_absence
from tests.operations.test_rotation import (
    copy_operator,
    run_rotate,
    select_gateway,
    wait_for_retirement,
)
from tests.support.commands import run_command
from tests.support.waiting import wait_until


@pytest.fixture
def fleet(create_fleet):
    fleet = create_fleet(5, 5, "uniform", "dtls")
    fleet.start_all()
    return fleet


def count_successors(fleet):
    return [read_history(fleet.get_directory(node)).newest_number for node in range(5)]


def test_only_the_side_of_a_cut_with_a_quorum_rotates(fleet):
    state = copy_state(fleet)
    other_state = copy_operator(state, "other")
    names = [f"node-{node}" for node in range(4)]
    fleet.send_command(4, BlockPeers(names, names))
    other_command = "ca", "rotate", "--state", other_state, *select_gateway(fleet, 4)
    with pytest.raises(MeshflError, match="the old key still signs"):
        run_command(*other_command, "--wait", 2)
    assert count_successors(fleet) == [0] * 5
    wait_for_absence(fleet, 1)
    assert "4 of 5" in run_rotate(fleet, state).output

    fleet.send_command(4, BlockPeers([], []))
    wait_until(lambda: count_successors(fleet) == [1] * 5)
    with pytest.raises(InputError, match="lacks the key"):
        run_command(*other_command)
    run_device_command(state, "publish", "--keep", "local", *select_gateway(fleet))
    wait_for_retirement(fleet, state, range(5))
    fleet.wait_for_new_version(*range(5))
    fleet.check_histories()


def test_of_two_simultaneous_reservations_one_is_committed(fleet):
    states = [state := copy_state(fleet), copy_operator(state, "other")]
    barrier = Barrier(2)

    def reserve_successor(state, node):
        urls = [fleet.get_entry(node).api_url]
        rotation.create_successor(state, urls)
        barrier.wait()
        rotation.reserve_successor(state, urls, wait_seconds=30)

    with ThreadPoolExecutor(2) as executor:
        futures = [
            executor.submit(reserve_successor, *item) for item in zip(states, (0, 4), strict=True)
        ]
    (error,) = filter(None, (future.exception() for future in futures))
    assert isinstance(error, MeshflError) and "another copy" in str(error)
    assert count_successors(fleet) == [0] * 5


def test_the_reservation_of_a_lost_copy_needs_only_copy(fleet):
    state, urls = copy_state(fleet), [fleet.get_entry(0).api_url]
    lost_state = copy_operator(state, "lost")
    rotation.create_successor(lost_state, urls)
    rotation.reserve_successor(lost_state, urls, wait_seconds=30)
    with pytest.raises(InputError, match="--only-copy if that copy is lost"):
        run_rotate(fleet, state)
    assert count_successors(fleet) == [0] * 5
    assert run_rotate(fleet, state, "--only-copy").exit_code == 0
    wait_for_retirement(fleet, state, range(5))
    # The reservation applies to one authority number only.
    assert run_rotate(fleet, state).exit_code == 0
    wait_for_retirement(fleet, state, range(5))
    assert count_successors(fleet) == [2] * 5


def test_only_copy_in_a_second_copy_is_refused_once_a_gateway_follows_the_first(fleet):
    state, urls = copy_state(fleet), [fleet.get_entry(0).api_url]
    other_state = copy_operator(state, "other")
    for directory in (state, other_state):
        rotation.create_successor(directory, urls)
    rotation.introduce_successor(state, urls)
    wait_until(lambda: count_successors(fleet) == [1] * 5)
    with pytest.raises(InputError, match="lacks the key"):
        run_rotate(fleet, other_state, "--only-copy")
    assert run_rotate(fleet, state, "--resume").exit_code == 0
    wait_for_retirement(fleet, state, range(5))


@pytest.mark.parametrize("flags", [[], ["--force"]])
def test_only_copy_is_refused_on_the_smaller_side_of_a_cut(fleet, flags):
    names = [f"node-{node}" for node in range(4)]
    state = copy_state(fleet)
    fleet.send_command(4, BlockPeers(names, names))
    options = "--state", state, *select_gateway(fleet, 4), "--only-copy", "--wait", 1
    with pytest.raises(MeshflError, match="the old key still signs"):
        run_command("ca", "rotate", *options, *flags)
    assert count_successors(fleet) == [0] * 5


def test_a_forced_rotation_on_both_sides_of_a_cut_splits_no_fleet(fleet):
    names = [f"node-{node}" for node in range(4)]
    state = copy_state(fleet)
    other_state, flags = copy_operator(state, "other"), ("--only-copy", "--force")
    fleet.send_command(4, BlockPeers(names, names))
    with suppress(MeshflError):
        options = "--state", other_state, *select_gateway(fleet, 4), "--wait", 1
        run_command("ca", "rotate", *options, *flags)
    wait_for_absence(fleet, 1)
    assert "4 of 5" in run_rotate(fleet, state, *flags).output
    fleet.send_command(4, BlockPeers([], []))
    wait_until(lambda: count_successors(fleet) == [1] * 5)
    assert len({read_history(fleet.get_directory(node)).successors for node in range(5)}) == 1


def test_a_revocation_behind_a_cut_outlasts_the_rotation_of_another_copy(fleet, caplog):
    """The operator of the outdated copy does only what its messages say."""
    state, gateway = copy_state(fleet), select_gateway(fleet)
    other_state, device_id = copy_operator(state, "other"), fleet.get_device_id(3)
    names = [f"node-{node}" for node in range(4)]
    fleet.send_command(4, BlockPeers(names, names))
    wait_for_absence(fleet, 1)
    output = run_device_command(other_state, "revoke", device_id, *select_gateway(fleet, 4))
    assert "no contact with a majority" in output
    assert "The old key is retired" in run_rotate(fleet, state).output
    fleet.send_command(4, BlockPeers([], []))
    wait_until(lambda: count_successors(fleet) == [1] * 5)
    run_device_command(state, "publish", "--keep", "local", *gateway)
    wait_for_retirement(fleet, state, range(5))
    run_device_command(state, "publish", *select_gateway(fleet, 4))
    warnings = caplog.text

    with pytest.raises(InputError, match="lacks the key") as error:
        run_device_command(other_state, "publish", *gateway)
    for name in re.findall(r"operator/[\w.]+|ca\.crt", str(error.value)):
        shutil.copy(state / name, other_state / name)
    with pytest.raises(InputError, match="use --keep fleet"):
        run_device_command(other_state, "publish", "--keep", "local", *gateway)
    run_device_command(other_state, "publish", "--keep", "fleet", *gateway)
    assert fleet.wait_for_exit(3) == ExitCode.REVOKED
    assert f"retired key has revoked {device_id}" in warnings
    assert run_rotate(fleet, other_state).exit_code == 0


def test_of_two_copies_with_only_copy_the_later_reservation_rotates(fleet):
    states = [state := copy_state(fleet), copy_operator(state, "other")]
    urls = [fleet.get_entry(0).api_url]
    for directory in states:
        rotation.create_successor(directory, urls)
    for directory in states:
        rotation.reserve_successor(directory, urls, 30, is_only_copy=True)
    with pytest.raises(InputError, match="another copy"):
        rotation.introduce_successor(state, urls)
    assert run_rotate(fleet, states[1], "--resume").exit_code == 0
    wait_for_retirement(fleet, states[1], range(5))


def test_only_copy_on_both_sides_of_a_cut_forks_no_model_and_can_be_repaired(fleet):
    state = copy_state(fleet)
    other_state = copy_operator(state, "other")
    names = [f"node-{node}" for node in range(4)]
    fleet.send_command(4, BlockPeers(names, names))
    rotation.create_successor(other_state, [fleet.get_entry(4).api_url])
    rotation.introduce_successor(other_state, [fleet.get_entry(4).api_url])
    wait_for_absence(fleet, 1)
    assert "4 of 5" in run_rotate(fleet, state, "--only-copy").output
    fleet.send_command(4, BlockPeers([], []))
    wait_for_retirement(fleet, state, range(4))
    fleet.wait_for_new_version(0, 1, 2, 3)
    histories = [read_history(fleet.get_directory(node)) for node in (0, 4)]
    assert histories[0].successors != histories[1].successors

    # The repair that the manual gives for the nodes that follow the unwanted key.
    fleet.kill_nodes(4)
    directory = fleet.get_directory(4)
    for name in ("authorities.json", "ca.crt", "node.crt"):
        shutil.copy(state / "node-4" / name, directory / name)
    shutil.rmtree(directory / "data")
    fleet.start_node(4)
    wait_for_retirement(fleet, state, range(5))
    fleet.wait_for_new_version(*range(5))


@pytest.mark.parametrize(
    ("transport", "has_holder"),
    [("dtls", True), ("dtls", False), ("tls", False), ("stream", False)],
)
def test_the_health_names_a_revoked_node_that_missed_a_rotation(
    create_fleet, transport, has_holder
):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    state, device_id = copy_state(fleet), fleet.get_device_id(4)
    revoked_client = fleet.get_client(4)
    fleet.kill_nodes(4)
    run_device_command(state, "revoke", device_id, *select_gateway(fleet))
    fleet.wait_for_new_version(0, 1, 2, 3)
    # A session that outlasts the revocation would be refused as such.
    fleet.kill_nodes(0, 1, 2, 3)
    for node in range(4):
        fleet.start_node(node)
    fleet.wait_for_new_version(0, 1, 2, 3)
    if has_holder:
        fleet.kill_nodes(3)
        wait_for_absence(fleet, 1)
    assert "is retired" in run_rotate(fleet, state).output
    wait_for_retirement(fleet, state, range(3))

    def get_revoked_peers():
        return getattr(fleet.get_client(0).get_fleet().health, "revoked_peers", None)

    wait_until(lambda: get_revoked_peers() == [])
    fleet.start_node(4)
    wait_until(lambda: get_revoked_peers() == ["node-4"], 20)
    wait_for_reason(fleet, revoked_client, 4, "which the operator revoked")
