"""The model that `meshfl recover` begins a cluster at, if the newest disk lacks it."""

import shutil

import pytest

from meshfl import api
from meshfl.admin.recovered_policy import recover_policy
from meshfl.host.archive import read_model, read_newest_epoch
from meshfl.node.storage.data_directory import read_identity
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.policy import Rollback
from tests.support.commands import run_command, run_json
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_rolled_back_model_is_taken_from_an_older_disk(
    create_fleet, tmp_path, monkeypatch, is_repeated
):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    first = wait_until(api.connect_fleet(fleet.state).list_versions)[0]
    fleet.wait_for_new_version(0, 1, 2)
    api.set_frozen(fleet.state, True)
    run_command("backup", fleet.get_entry(1).config, "--output", tmp_path / "backup")
    api.roll_back_cluster(fleet.state, "c1", first.version)
    wait_until(lambda: fleet.get_client(0).list_devices()[0].serving.model_hash == first.model_hash)
    for node in range(3):
        fleet.stop_node(node)
    directories = [fleet.get_directory(node) / "data" for node in range(3)]
    for directory in directories[1:]:
        shutil.rmtree(directory)
    # Node 0 stands for a member of another cluster.
    monkeypatch.setattr(
        "meshfl.host.archive.read_model",
        lambda store, key: (
            None if read_identity(store).node == "node-0" else read_model(store, key)
        ),
    )
    if is_repeated:
        [cluster] = run_json("recover", "--state", fleet.state)["clusters"]
        assert cluster["source_version"] is None
    shutil.move(tmp_path / "backup", directories[1])
    run_json("recover", "--state", fleet.state)
    with open_snapshot(directories[0]) as store:
        [entry] = read_newest_epoch(store).record.clusters
    assert entry.head.model_hash.hex() == first.model_hash


def read_head(fleet, node):
    with open_snapshot(fleet.get_directory(node) / "data") as store:
        [entry] = read_newest_epoch(store).record.clusters
    return entry.head


@pytest.mark.parametrize("has_pending_rollback", [False, True])
def test_a_repeated_recovery_takes_a_newer_model_unless_it_was_rolled_back(
    create_fleet, tmp_path, monkeypatch, has_pending_rollback
):
    fleet, other_nodes = create_fleet(5, 5), range(1, 5)
    fleet.start_all()
    fleet.stop_node(0)
    for node in other_nodes:
        post_next_reading(fleet.get_client(node), fleet.get_device_id(node))
    older, client = read_head(fleet, 0), fleet.get_client(1)
    fleet.wait_for_new_version(*other_nodes)
    wait_until(lambda: client.list_devices()[0].serving.model_hash != older.model_hash.hex())
    api.set_frozen(fleet.state, True)
    fleet.kill_nodes(*other_nodes)
    newest = max((read_head(fleet, node) for node in other_nodes), key=lambda head: head.version)
    for node in other_nodes:
        shutil.move(fleet.get_directory(node) / "data", tmp_path / str(node))
    with monkeypatch.context() as patch:
        if has_pending_rollback:
            rollback = Rollback(older.cluster_id, older.version)
            patch.setattr(
                "meshfl.admin.recovery.recover_policy",
                lambda *arguments: recover_policy(*arguments).set_rollback(rollback),
            )
        run_json("recover", "--state", fleet.state)
    run_json("recover", "--state", fleet.state)
    for node in other_nodes:
        shutil.move(tmp_path / str(node), fleet.get_directory(node) / "data")
    [cluster] = run_json("recover", "--state", fleet.state)["clusters"]
    expected = older if has_pending_rollback else newest
    assert read_head(fleet, 0).model_hash == expected.model_hash
    assert cluster["source_version"] == expected.version


@pytest.mark.parametrize("recovery_count", [1, 2])
def test_a_freeze_after_a_lost_horizon_change_waits_for_a_model(create_fleet, recovery_count):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    fleet.stop_node(2)
    assert run_command("fleet", "set", "horizon=8", "--state", fleet.state).exit_code == 0
    api.set_frozen(fleet.state, True)
    fleet.kill_nodes(0, 1)
    for node in 0, 1:
        shutil.rmtree(fleet.get_directory(node) / "data")
    for _ in range(recovery_count):
        run_json("recover", "--state", fleet.state)
    fleet.start_node(2)
    client = fleet.get_client(2)
    wait_until(lambda: client.get_fleet().clusters[0].frozen)
    wait_until(lambda: any(device.serving for device in client.list_devices()), 30)
