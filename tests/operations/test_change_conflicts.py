"""Two copies of the state directory, against real nodes."""

import shutil

import pytest
from msgspec import json

from meshfl import api
from meshfl.admin.enrollment import NewDevice, enroll_devices
from meshfl.admin.publishing import ChangeConflictError
from meshfl.admin.regional_changes import open_regional_changes
from meshfl.admin.registry import read_registry
from meshfl.admin.settings import read_changed_settings
from meshfl.checker.verify import verify_histories
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.config import read_node_list
from meshfl.node.options import ExitCode
from tests.support.commands import run_command
from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until


def copy_state(fleet):
    ignored = shutil.ignore_patterns("node-*")
    return shutil.copytree(fleet.state, fleet.directory / "copy", ignore=ignored)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def run_device_command(state, *arguments):
    result = run_command("device", *arguments, "--state", state)
    assert result.exit_code == 0, result.output
    return result.output


def list_device_ids(fleet, node):
    return {device.device_id for device in fleet.get_client(node).list_devices()}


def isolate_last_node(fleet, is_isolated):
    names = ["node-0", "node-1"] * is_isolated
    fleet.send_command(2, BlockPeers(names, names))
    if is_isolated:
        wait_until(lambda: fleet.get_client(2).list_devices()[0].state != "training")


def test_an_older_copy_catches_up_before_it_signs(create_fleet):
    fleet = create_fleet(6, 2)
    fleet.start_node(0)
    device_ids, copy = read_registry(fleet.state).device_ids, copy_state(fleet)
    wait_until(fleet.get_client(0).get_fleet)
    run_device_command(fleet.state, "enroll", "first", "--neighbors", device_ids[0])
    run_device_command(fleet.state, "replace", device_ids[5], "--whole-node")
    run_device_command(fleet.state, "revoke", device_ids[4], "--force")
    files = read_files(copy)
    with pytest.raises(api.InputError, match="in use"):
        run_device_command(copy, "enroll", "first", "--neighbors", device_ids[0])
    assert read_files(copy) == files

    run_device_command(copy, "enroll", "second", "--neighbors", "first")
    assert "Adopted 1 " in run_device_command(fleet.state, "publish")
    assert [e.relocate(copy) for e in read_node_list(fleet.state)] == read_node_list(copy)
    registries = read_registry(fleet.state), read_registry(copy)
    assert all(r.device_ids[4:] == [None, device_ids[5], "first", "second"] for r in registries)
    for own, other in zip(*(registry.nodes for registry in registries), strict=True):
        assert (own.public_key, own.serial) == (other.public_key, other.serial)
        assert own.config.failure_domain == other.config.failure_domain


def test_the_loser_of_a_race_changes_nothing(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_node(0)
    device_id, copy = fleet.get_device_id(0), copy_state(fleet)
    registry = read_files(copy / "operator")
    with pytest.raises(api.MeshflError, match="undone"), open_regional_changes(copy) as changes:
        enroll_devices(changes.open_region(""), [NewDevice("loser", [device_id])])
        run_device_command(fleet.state, "enroll", "winner", "--neighbors", device_id)
    assert read_files(copy / "operator") == registry
    assert len(read_node_list(copy)) == 1 and not (copy / "node-1").exists()


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_an_offline_enrollment_with_a_taken_identity_never_joins(create_fleet, transport):
    fleet = create_fleet(3, 3, "uniform", transport)
    device_ids, copy = read_registry(fleet.state).device_ids, copy_state(fleet)
    run_device_command(fleet.state, "enroll", "first", "--neighbors", device_ids[0])
    run_device_command(copy, "enroll", "second", "--neighbors", device_ids[0])
    for node in range(3):
        fleet.start_node(node)
    fleet.wait_for_new_version(0, 1, 2)
    run_device_command(fleet.state, "publish")
    fleet.start_node(3, config=copy / "node-3/node.toml")
    client = fleet.get_client(0)
    assert "node-3" in wait_until(lambda: client.get_summary().change_conflict)
    fleet.wait_for_new_version(0, 1, 2)
    assert client.get_fleet().roster_size == 3
    with pytest.raises(api.NodeError, match="another change has that sequence number"):
        client.send_request("POST", "/v1/changes", json.encode(read_registry(copy).changes))
    files = read_files(copy / "operator")
    with pytest.raises(ChangeConflictError):
        api.set_frozen(copy, True)
    assert read_files(copy / "operator") == files

    fleet.kill_nodes(3)
    run_device_command(copy, "publish", "--keep", "fleet")
    assert [e.relocate(copy) for e in read_node_list(fleet.state)] == read_node_list(copy)
    assert read_registry(copy).device_ids == [*device_ids, "first"]
    fleet.start_node(3, config=copy / "discarded-0-node-3/node.toml")
    assert fleet.wait_for_exit(3) == ExitCode.REVOKED
    assert get_metric(client, "meshfl_change_conflict") == 0


def test_changes_on_both_sides_of_a_cut_are_reported_until_one_side_is_kept(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    copy, device_ids = copy_state(fleet), list_device_ids(fleet, 2)
    majority_url, minority_url = (fleet.get_entry(node).api_url for node in (0, 2))
    clients = [fleet.get_client(node) for node in range(3)]
    isolate_last_node(fleet, True)
    assert api.set_frozen(copy, True, urls=[minority_url], wait_seconds=0) is None
    run_device_command(copy, "revoke", min(device_ids), "--url", minority_url)
    assert api.set_settings(fleet.state, {"gossip_steps": 2}, urls=[majority_url])
    isolate_last_node(fleet, False)
    wait_until(lambda: all(client.get_fleet().change_conflict for client in clients))
    fleet.wait_for_new_version(0, 1, 2)
    assert "signed changes conflict" in run_command("status", "--state", fleet.state).output
    # Each node also learns of the conflicts that only other nodes see.
    metric_name, labels = "meshfl_fleet_problem_devices", {"problem": "change_conflict"}
    own_count = len(clients[0].list_devices())
    wait_until(lambda: (get_metric(clients[0], metric_name, **labels) or 0) > own_count)
    wait_until(lambda: "devices report that" in run_command("status", "--url", majority_url).output)
    with pytest.raises(ChangeConflictError):
        api.set_frozen(copy, True, urls=[minority_url])

    run_device_command(fleet.state, "publish", "--keep", "local", "--url", majority_url)
    wait_until(lambda: list_device_ids(fleet, 2) == device_ids - {min(device_ids)})
    wait_until(lambda: clients[0].get_fleet().roster_size == 11)
    fleet.wait_for_new_version(0, 1, 2)
    fleet.stop_node(2)
    fleet.start_node(2)
    fleet.wait_for_new_version(0, 1, 2)
    assert clients[2].get_changes().changes == read_registry(fleet.state).changes
    assert not any(client.get_fleet().change_conflict for client in clients)
    assert api.set_frozen(fleet.state, True, urls=[minority_url]).clusters[0].frozen
    fleet.check_histories()


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_a_node_that_a_discarded_change_revoked_leaves_the_roster(create_fleet, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    copy, device_id, config = copy_state(fleet), fleet.get_device_id(4), fleet.get_entry(4).config
    urls = [fleet.get_entry(node).api_url for node in range(5)]
    fleet.stop_node(3)
    fleet.stop_node(4)
    api.set_frozen(fleet.state, False, wait_seconds=0)
    run_device_command(fleet.state, "publish", "--keep", "local")
    for node in range(3):
        fleet.send_command(node, BlockPeers(*[["node-3", "node-4"]] * 2))
    fleet.start_node(3)
    wait_until(fleet.get_client(3).get_fleet)
    run_device_command(copy, "revoke", device_id, "--url", urls[3])
    for node in range(3):
        fleet.send_command(node, BlockPeers([], []))
    fleet.stop_node(3)
    fleet.start_node(3)
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == 4)
    wait_until(lambda: all(fleet.get_client(n).get_changes().branch_revocations for n in range(4)))
    for node in range(4):
        fleet.stop_node(node)
    for node in range(5):
        fleet.start_node(node)
    fleet.wait_for_new_version(*range(4))
    wait_until(lambda: "node-4 is revoked" in "".join(map(fleet.read_log, range(4))))
    assert fleet.get_client(0).get_fleet().roster_size == 4
    run_device_command(fleet.state, "publish", "--url", urls[0])
    assert config not in {entry.config for entry in read_node_list(fleet.state)}


def test_unpublished_revocations_outlast_keeping_the_fleet(create_fleet):
    fleet = create_fleet(5, 5)
    copy, registry = copy_state(fleet), read_registry(fleet.state)
    device_ids = [registry.device_ids[record.initial_devices[0]] for record in registry.nodes]
    for arguments in (("replace", device_ids[3]), ("revoke", device_ids[4])):
        run_device_command(copy, *arguments)
    fleet.start_all()
    api.set_frozen(fleet.state, False)
    assert "key of node-3 for good" in run_device_command(copy, "publish", "--keep", "fleet")
    assert fleet.wait_for_exit(3) == fleet.wait_for_exit(4) == ExitCode.REVOKED
    with pytest.raises(api.InputError, match="key of node-3"):
        run_device_command(fleet.state, "renew")
    run_device_command(fleet.state, "replace", device_ids[3])
    fleet.start_node(3)
    fleet.wait_for_new_version(*range(4))
    assert fleet.get_client(3).get_fleet().roster_size == 4
    fleet.check_histories()


def test_a_shorter_chain_can_replace_the_one_that_took_effect(create_fleet):
    fleet = create_fleet(12, 3)
    copy, device_ids = copy_state(fleet), read_registry(fleet.state).device_ids
    run_device_command(copy, "enroll", "new", "--node", "node-1", "--neighbors", device_ids[0])
    fleet.start_all()
    run_device_command(fleet.state, "revoke", device_ids[11])
    assert api.set_settings(fleet.state, {"horizon": 8}).roster_size == 11
    api.set_frozen(fleet.state, True)
    run_device_command(copy, "publish", "--keep", "local")
    expected = {"horizon": read_registry(copy).nodes[0].config.settings.horizon}
    assert read_changed_settings(copy) == expected != {"horizon": 8}
    assert api.set_frozen(copy, False).changed_settings == expected
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == 12)
    assert device_ids[11] not in list_device_ids(fleet, 2) | set(read_registry(copy).device_ids)
    fleet.wait_for_new_version(0, 2)
    fleet.check_histories()


def test_recover_from_older_backups_keeps_later_changes_and_reuses_no_cluster_name(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    revoked_id, copy = fleet.get_device_id(0), copy_state(fleet)
    for node in range(3):
        run_command("backup", fleet.get_entry(node).config, "--output", fleet.directory / str(node))
    run_device_command(fleet.state, "revoke", revoked_id)
    api.set_settings(fleet.state, {"horizon": 8})
    fleet.wait_for_new_version(0, 1, 2)
    fleet.kill_nodes(0, 1, 2)
    for node in range(3):
        shutil.rmtree(fleet.get_directory(node) / "data")
        shutil.move(fleet.directory / str(node), fleet.get_directory(node) / "data")
    assert run_command("recover", "--state", fleet.state).exit_code == 0
    fleet.start_all()
    assert revoked_id not in list_device_ids(fleet, 0)
    assert {len(forecast.load_kw) for forecast in fleet.get_client(0).list_forecasts()} == {8}

    with pytest.raises(api.InputError, match="predates"):
        api.set_frozen(copy, True)
    assert "Adopted 2 " in run_device_command(copy, "publish")
    epoch = api.set_settings(copy, {"horizon": 2})
    cluster_id = epoch.clusters[0].cluster_id
    assert cluster_id == f"g{epoch.fleet_id[:8]}-m3-1"
    fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()
    for path in (paths := list(fleet.directory.glob("*.jsonl"))):
        path.write_text(path.read_text().replace(cluster_id, "m2-1"))
    assert [v.rule for v in verify_histories(paths).violations] == ["reused_cluster_id"]


def test_recover_repeats_a_lost_freeze_and_rollback_that_only_one_disk_knows(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    registry = read_files(fleet.state / "operator")
    first = wait_until(api.connect_fleet(fleet.state).list_versions)[0]
    fleet.wait_for_new_version(0, 1, 2)
    fleet.kill_nodes(1, 2)
    assert api.set_frozen(fleet.state, True, "c1", wait_seconds=0) is None
    assert api.roll_back_cluster(fleet.state, "c1", first.version, wait_seconds=0) is None
    fleet.kill_nodes(0)
    for path, content in registry.items():
        path.write_bytes(content)
    assert run_command("recover", "--state", fleet.state).exit_code == 0
    assert len(read_registry(fleet.state).changes) == 2
    fleet.start_node(1)
    [cluster] = wait_until(fleet.get_client(1).get_fleet).clusters
    assert cluster.frozen and cluster.model_hash == first.model_hash
