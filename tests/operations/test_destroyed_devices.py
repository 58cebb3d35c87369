"""`meshfl recover --destroyed` through one gateway, on real nodes."""

import json
from functools import partial
from unittest.mock import patch

import pytest

from meshfl.admin import destroyed_devices
from meshfl.admin.discovery import connect_fleet
from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.admin.regional_changes import RegionalChanges
from meshfl.admin.registry import read_registry
from meshfl.api import InputError, MeshflError
from meshfl.archive.layout import list_versions
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.storage.export import open_snapshot
from tests.operations.test_change_conflicts import copy_state
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def get_options(fleet, gateway=0, state=None):
    return "--state", state or fleet.state, "--url", fleet.get_entry(gateway).api_url


def wait_for_absences(fleet, count, gateway=0, *, has_quorum=False):
    client = connect_fleet(fleet.state, urls=[fleet.get_entry(gateway).api_url])

    def is_expected():
        absences = client.list_absent_devices()
        return (len(absences.devices), absences.has_quorum) == (count, has_quorum)

    wait_until(is_expected)


def save_absent_list(fleet, *options, gateway=0):
    path = fleet.directory / "destroyed.txt"
    result = run_command("device", "list", "--absent", *get_options(fleet, gateway), *options)
    path.write_text(result.stdout)
    return path


def run_storm(fleet, survivors):
    fleet.kill_nodes(*fleet.processes)
    for node in survivors:
        fleet.start_node(node)


def count_changes(fleet):
    return len(read_registry(fleet.state).changes)


def count_versions(fleet, node):
    with open_snapshot(fleet.get_directory(node) / "data") as store:
        return len(list(list_versions(store)))


def test_dtls_nodes_resume_although_their_proposer_is_killed(create_fleet, tmp_path):
    fleet = create_fleet(10, 10, "uniform", "dtls")
    fleet.start_all()
    former = fleet.get_client(0).get_fleet().clusters[0]
    fleet.kill_nodes(*range(10))
    *survivors, _, _, holder = sorted(range(10), key=lambda node: count_versions(fleet, node))
    directory = fleet.get_directory(holder)
    for node in survivors:
        fleet.start_node(node)
    wait_for_absences(fleet, 3, survivors[0])
    [proposer] = wait_until(
        lambda: [node for node in survivors if fleet.get_client(node).get_summary().proposer_ids]
    )
    gateway, *others = (node for node in survivors if node != proposer)
    options = "--destroyed", save_absent_list(fleet, gateway=gateway), *get_options(fleet, gateway)
    preview = run_command("recover", *options, "--dry-run").output
    assert "7 of 10 voters answered" in preview and "revokes 3 devices" in preview
    assert count_changes(fleet) == 0

    assert "not yet in effect" in run_command("recover", *options, "--wait", 0).output
    wait_until(lambda: fleet.get_client(proposer).get_changes(0, limit=0).change_count == 2)
    fleet.kill_nodes(proposer)
    assert "Resumed at epoch" in run_command("recover", *options).output
    fleet.wait_for_new_version(gateway, *others)
    fleet.start_node(proposer)
    fleet.wait_for_new_version(*survivors)
    info = fleet.get_client(gateway).get_fleet()
    assert info.roster_size == 7 and info.epoch > EPOCH_STRIDE
    assert info.clusters[0].cluster_id.startswith("g")
    assert info.final_rounds[former.cluster_id] >= former.round
    assert "no generation is due" in run_command("recover", *options).output
    assert count_changes(fleet) == 2

    fleet.start_node(holder, config=directory / "node.toml")
    wait_until(lambda: fleet.get_client(gateway).get_fleet().health.revoked_peers)
    fleet.wait_for_new_version(*survivors)
    assert fleet.get_client(gateway).get_fleet().roster_size == 7
    fleet.check_histories()
    [model] = run_json("export", "--data-dir", directory / "data", "--output", tmp_path / "out")
    assert model["cluster_id"] == former.cluster_id


def test_a_false_statement_leaves_the_listed_nodes_paused_after_the_heal(create_fleet):
    fleet = create_fleet(15, 5)
    fleet.start_all()
    names = ["node-0", "node-1", "node-2"]
    for node in (3, 4):
        fleet.send_command(node, BlockPeers(names, names))
    wait_for_absences(fleet, 6, has_quorum=True)
    options = "--destroyed", save_absent_list(fleet, "--json"), *get_options(fleet)
    with pytest.raises(InputError, match="has a quorum"):
        run_command("recover", *options)
    with pytest.raises(InputError, match="answered the proposer's last wave"):
        run_command("recover", *options[:2], *get_options(fleet, 3))
    assert count_changes(fleet) == 0
    fleet.kill_nodes(0, 1, 2)
    for node in range(3):
        fleet.start_node(node)
    wait_for_absences(fleet, 6)
    [statement] = run_json("recover", *options)
    assert statement["epoch"] > statement["first_epoch"] >= EPOCH_STRIDE
    for node in (3, 4):
        fleet.send_command(node, BlockPeers([], []))
    fleet.wait_for_new_version(0, 1, 2)
    assert fleet.get_client(0).get_fleet().roster_size == 9
    fleet.check_histories()


def test_too_few_survivors_and_bad_lists_sign_nothing_and_an_interrupted_run_resumes(create_fleet):
    fleet = create_fleet(24, 8)
    fleet.start_all()
    run_storm(fleet, range(4))
    wait_for_absences(fleet, 12)
    path = save_absent_list(fleet)
    command = "recover", "--destroyed", path, *get_options(fleet)
    with pytest.raises(InputError, match="only 12 of 24 voters answer"):
        run_command(*command)
    fleet.start_node(4)
    wait_for_absences(fleet, 9)
    lines = save_absent_list(fleet).read_text().splitlines()
    for text, cause in (
        ("\n".join(lines[:3]), "only 15 of the 22 voters that are not listed answer, and 17 must"),
        ("\n".join([*lines, "pole-x: absent for at least 0:00:01"]), "line 11: .* no device"),
        ("\n".join([*lines, "pole-x"]), "line 11: got 'pole-x'"),
        ("index 24: absent for at least 0:00:01", "no device with index 24"),
        (lines[0], "lists no devices"),
        ("[]", "lists no devices"),
        (json.dumps([{"device_id": "pole-x"}]), "is no output of"),
    ):
        path.write_text(text)
        with pytest.raises(InputError, match=cause):
            run_command(*command)
    assert count_changes(fleet) == 0

    path.write_text("\r\n".join(lines), "utf-16")
    stale_state = copy_state(fleet)
    with patch.object(destroyed_devices, "issue_change", side_effect=KeyboardInterrupt):
        assert run_command(*command).exit_code
    assert count_changes(fleet) == 0
    with patch.object(RegionalChanges, "publish_regions", side_effect=KeyboardInterrupt):
        assert run_command(*command).exit_code
    assert count_changes(fleet) == 2
    assert "revokes 0 devices" in run_command(*command, "--dry-run").output
    assert fleet.get_client(0).get_changes(0, limit=0).change_count == 0
    assert "Resumed at epoch" in run_command(*command).output
    fleet.wait_for_new_version(*range(5))
    for node in range(5):
        wait_until(partial(fleet.get_client(node).send_request, "GET", "/readyz"))
    replay = run_command(*command[:3], *get_options(fleet, state=stale_state))
    assert "no generation is due" in replay.output
    assert fleet.get_client(0).get_changes(0, limit=0).change_count == 2
    fleet.check_histories()
    with pytest.raises(MeshflError, match="no running node"):
        run_command(*command)

    offline = run_json("recover", "--state", fleet.state)
    assert offline["roster_size"] == 15 and offline["epoch"] > 2 * EPOCH_STRIDE
    assert all(cluster["source_version"] > EPOCH_STRIDE for cluster in offline["clusters"])
