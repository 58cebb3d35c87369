"""The model that `meshfl recover` begins a cluster at, if the newest disk lacks it."""

import shutil
from collections import Counter

import pytest
from msgspec.structs import replace

from meshfl import api
from meshfl.admin.recovered_models import select_source
from meshfl.admin.survivors import Survivor, read_newest_models
from meshfl.archive.layout import (
    ARCHIVE_PREFIXES,
    NAMED_PREFIX,
    SAVED_PREFIX,
    build_version_name,
    encode_states,
    list_blobs,
    read_model,
    read_newest_epoch,
)
from meshfl.archive.node_archive import NodeArchive
from meshfl.errors import MeshflError
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol import levels
from meshfl.protocol.durable import DurableState
from meshfl.protocol.levels import UnsupportedLevelError
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import (
    NO_EPOCH,
    Chain,
    ClusterEntry,
    Version,
    build_epoch,
    compute_hash,
    open_model,
)
from meshfl.storage.data_directory import STATE_FILE, read_identity
from meshfl.storage.store import SqliteStore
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
    with pytest.raises(api.InputError, match="has no version 0"):
        api.roll_back_cluster(fleet.state, "c1", 0)
    api.roll_back_cluster(fleet.state, "c1", first.version)
    wait_until(lambda: fleet.get_client(0).list_devices()[0].serving.model_hash == first.model_hash)
    for node in range(3):
        fleet.stop_node(node)
    directories = [fleet.get_directory(node) / "data" for node in range(3)]
    for directory in directories[1:]:
        shutil.rmtree(directory)
    # Node 0 stands for a member of another cluster.
    monkeypatch.setattr(
        "meshfl.archive.layout.read_model",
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


@pytest.mark.parametrize("has_versions", [False, True])
@pytest.mark.parametrize("has_pending_rollback", [False, True])
def test_a_repeated_recovery_takes_a_newer_model_unless_it_was_rolled_back(
    create_fleet, tmp_path, monkeypatch, has_pending_rollback, has_versions
):
    if has_versions:
        # As if another cluster had saved a version since the first recovery.
        target_name = "meshfl.admin.fork_repair._omit_outdated_recoveries"
        monkeypatch.setattr(target_name, lambda survivors, _: survivors)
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
    if has_pending_rollback:
        fleet.start_node(0)
        fleet.get_device_id(0)
        target = "--cluster", older.cluster_id, "--version", older.version
        run_command("fleet", "rollback", *target, "--wait", 0, "--state", fleet.state)
        fleet.stop_node(0)
    for _ in range(2):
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


def test_a_pending_model_that_no_node_has_keeps_the_recovered_model(
    create_fleet, tmp_path, monkeypatch
):
    (tmp_path / "operator_only.py").write_text("from meshfl.learning.mlp import MlpModel")
    monkeypatch.syspath_prepend(tmp_path)
    fleet = create_fleet(9, 3)
    fleet.start_all()
    fleet.kill_nodes(1, 2)
    assert (
        api.set_settings(fleet.state, {"model": "operator_only:MlpModel"}, wait_seconds=0) is None
    )
    fleet.kill_nodes(0)
    [cluster] = run_json("recover", "--state", fleet.state)["clusters"]
    assert cluster["source_version"] is not None
    fleet.start_all()
    info = fleet.get_client(0).get_fleet()
    assert "9 devices cannot run" in info.refusal and not info.changed_settings
    assert [c.cluster_id for c in info.clusters] == [cluster["cluster_id"]]


def wait_for_frozen_model(fleet, node):
    api.set_frozen(fleet.state, True)
    client = fleet.get_client(node)
    wait_until(lambda: client.get_fleet().clusters[0].frozen)
    return client.get_fleet().clusters[0].model_hash


@pytest.mark.parametrize("change", ["horizon", "rollback"])
def test_a_repeated_recovery_continues_the_newest_disk(create_fleet, tmp_path, change):
    fleet, other_nodes = create_fleet(5, 5), range(1, 5)
    fleet.start_all()
    first = wait_until(api.connect_fleet(fleet.state).list_versions)[0]
    fleet.stop_node(0)
    if change == "horizon":
        assert run_command("fleet", "set", "horizon=8", "--state", fleet.state).exit_code == 0
    else:
        api.roll_back_cluster(fleet.state, "c1", first.version)
    for node in other_nodes:
        post_next_reading(fleet.get_client(node), fleet.get_device_id(node))
    fleet.wait_for_new_version(*other_nodes)
    wait_until(lambda: fleet.get_client(1).get_fleet().clusters[0].model_hash != first.model_hash)
    expected = wait_for_frozen_model(fleet, 1)
    fleet.kill_nodes(*other_nodes)
    for node in other_nodes:
        shutil.move(fleet.get_directory(node) / "data", tmp_path / str(node))
    for _ in range(2):
        run_json("recover", "--state", fleet.state)
    for node in other_nodes:
        shutil.move(tmp_path / str(node), fleet.get_directory(node) / "data")
    run_json("recover", "--state", fleet.state)
    assert read_head(fleet, 0).model_hash.hex() == expected


def test_a_freeze_keeps_a_recovered_model_of_a_changed_horizon(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    assert run_command("fleet", "set", "horizon=8", "--state", fleet.state).exit_code == 0
    fleet.wait_for_new_version(0, 1, 2)
    fleet.kill_nodes(0, 1, 2)
    run_json("recover", "--state", fleet.state)
    expected, client = read_head(fleet, 0).model_hash.hex(), fleet.get_client(0)
    fleet.start_node(0)
    device_id = fleet.get_device_id(0)
    for _ in range(8):
        wait_until(lambda: post_next_reading(client, device_id))
    run_command("fleet", "freeze", "--wait", 0, "--state", fleet.state)
    for node in 1, 2:
        fleet.start_node(node)
    wait_until(lambda: client.get_fleet().clusters[0].frozen)
    assert wait_until(lambda: client.list_devices()[0].serving).model_hash == expected


def test_a_recovery_keeps_member_counts_and_a_frozen_cluster_without_survivors(create_fleet):
    fleet = create_fleet(24, 8, "regional")
    fleet.start_all()
    api.set_frozen(fleet.state, True)
    client = fleet.get_client(0)
    wait_until(lambda: client.get_fleet().clusters[0].frozen)
    clusters = client.get_fleet().clusters
    counts = Counter(device.cluster_id for device in client.list_devices())
    assert len(clusters) > 1
    fleet.kill_nodes(*range(8))
    for node in range(1, 8):
        shutil.rmtree(fleet.get_directory(node) / "data")
    run_json("recover", "--state", fleet.state)
    with open_snapshot(fleet.get_directory(0) / "data") as store:
        epoch = read_newest_epoch(store)
    expected_counts = [counts[cluster.cluster_id] for cluster in clusters]
    assert [entry.member_count for entry in epoch.record.clusters] == expected_counts
    for node in range(8):
        fleet.start_node(node)
        number = wait_until(client.get_fleet).epoch
        wait_until(lambda number=number: client.get_fleet().epoch > number + 3)

    def count_served_models():
        devices = (d for node in range(8) for d in fleet.get_client(node).list_devices())
        return Counter(device.serving and device.serving.model_hash for device in devices)

    expected = Counter({cluster.model_hash: cluster.member_count for cluster in clusters})
    wait_until(lambda: count_served_models() == expected)


class UnservedError(AssertionError):
    """A device serves no version."""


@pytest.mark.xfail(strict=True, raises=UnservedError, reason="docs/reference/known-issues.md")
def test_two_survivors_of_a_frozen_cluster_serve_after_a_recovery(create_fleet):
    fleet = create_fleet(24, 3, "regional")
    fleet.start_all()
    api.set_frozen(fleet.state, True)

    def has_small_and_large_cluster(node):
        counts = Counter(device.cluster_id for device in fleet.get_client(node).list_devices())
        return min(counts.values()) < 3 <= max(counts.values())

    survivor = next(filter(has_small_and_large_cluster, range(3)))
    fleet.kill_nodes(0, 1, 2)
    for node in {0, 1, 2} - {survivor}:
        shutil.rmtree(fleet.get_directory(node) / "data")
    assert run_json("recover", "--state", fleet.state)["waiting_cluster_ids"]
    fleet.start_node(survivor)
    client = fleet.get_client(survivor)
    wait_until(lambda: any(device.serving for device in client.list_devices()))
    number = client.get_fleet().epoch
    wait_until(lambda: client.get_fleet().epoch > number + 5)
    if not all(device.serving for device in client.list_devices()):
        raise UnservedError


def test_the_highest_versions_can_be_downloaded(create_fleet, monkeypatch):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    fleet.kill_nodes(0, 1, 2)
    monkeypatch.setattr("meshfl.admin.recovery.compute_first_epoch", lambda *_: 2**53 - 10**12)
    run_json("recover", "--state", fleet.state)
    fleet.start_all()
    saved = wait_until(
        lambda: [v for v in api.connect_fleet(fleet.state).list_versions() if v.version > 10**15]
    )[0]
    path = f"/v1/fleet/versions/{saved.cluster_id}/{saved.version}/model"
    assert compute_hash(fleet.get_client(0).send_request("GET", path)).hex() == saved.model_hash


def start_frozen_node(create_fleet):
    """Return a fleet of one node, its data directory, and a version with an earlier model."""
    fleet = create_fleet(6, 1)
    fleet.start_all()
    client, directory = fleet.get_client(0), fleet.get_directory(0) / "data"
    first = wait_until(client.list_versions)[0]
    post_next_reading(client, fleet.get_device_id(0))
    wait_until(lambda: client.get_fleet().clusters[0].model_hash != first.model_hash)
    wait_for_frozen_model(fleet, 0)
    return fleet, directory, first


def test_a_failed_rollback_does_not_hide_an_earlier_one(create_fleet, tmp_path):
    fleet, directory, first = start_frozen_node(create_fleet)
    run_command("backup", fleet.get_entry(0).config, "--output", tmp_path / "backup")
    api.roll_back_cluster(fleet.state, "c1", first.version)
    with pytest.raises(api.MeshflError, match="no reachable device"):
        api.roll_back_cluster(fleet.state, "c1", first.version - 1)
    fleet.stop_node(0)
    shutil.rmtree(directory)
    shutil.move(tmp_path / "backup", directory)
    run_json("recover", "--state", fleet.state)
    assert read_head(fleet, 0).model_hash.hex() == first.model_hash


def test_a_repeated_recovery_counts_the_members_on_the_added_disks(create_fleet, tmp_path):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    fleet.kill_nodes(0, 1, 2)
    directories = [fleet.get_directory(node) / "data" for node in range(3)]
    newest = directories[max(range(3), key=lambda node: read_head(fleet, node).version)]
    shutil.move(newest, tmp_path / "data")
    run_json("recover", "--state", fleet.state)
    shutil.move(tmp_path / "data", newest)
    run_json("recover", "--state", fleet.state)
    with open_snapshot(directories[0]) as store:
        assert [entry.member_count for entry in read_newest_epoch(store).record.clusters] == [12]


def test_export_reports_the_last_round_that_a_recovery_lacks(create_fleet, tmp_path):
    fleet = create_fleet(12, 1)
    fleet.start_all()
    fleet.wait_for_new_version(0)
    fleet.stop_node(0)
    head, directory = read_head(fleet, 0), fleet.get_directory(0) / "data"
    # As on a disk that has committed the last versions, but not witnessed them.
    names = tuple(build_version_name(head.version + offset, head.cluster_id) for offset in (0, 1))
    delete_rows(directory, lambda key: key.endswith(names))
    for _ in range(2):
        run_json("recover", "--state", fleet.state)
    expected = f"round {head.round}, the last of {head.cluster_id}, was not found"
    arguments = "export", "--cluster", head.cluster_id, "--output", tmp_path / "models"
    with pytest.raises(MeshflError, match=expected):
        run_command(*arguments, "--data-dir", directory)
    fleet.start_all()
    with pytest.raises(MeshflError, match=expected):
        run_command(*arguments, "--state", fleet.state)


def test_export_reports_the_last_round_that_only_a_rejoined_disk_knows(create_fleet, tmp_path):
    fleet, other_nodes = create_fleet(5, 5), range(1, 5)
    fleet.start_all()
    fleet.stop_node(0)
    for _ in range(2):
        fleet.wait_for_new_version(*other_nodes)
    fleet.kill_nodes(*other_nodes)
    head = max((read_head(fleet, node) for node in other_nodes), key=lambda head: head.round)
    assert head.round > read_head(fleet, 0).round
    for node in other_nodes:
        shutil.move(fleet.get_directory(node) / "data", tmp_path / str(node))
    run_json("recover", "--state", fleet.state)
    for node in other_nodes:
        directory = shutil.move(tmp_path / str(node), fleet.get_directory(node) / "data")
        # As on a disk that has witnessed no version.
        with SqliteStore(directory / STATE_FILE) as store:
            keys = [key for prefix in ARCHIVE_PREFIXES for key, _ in store.scan_prefix(prefix)]
            store.write_batch(dict.fromkeys(keys))
        run_command("recover", "--state", fleet.state, "--rejoin", "--data-dir", directory)
    fleet.start_all()
    client = fleet.get_client(0)
    wait_until(lambda: client.get_fleet().final_rounds == {head.cluster_id: head.round})
    arguments = "export", "--cluster", head.cluster_id, "--output", tmp_path / "models"
    with pytest.raises(MeshflError, match=f"round {head.round}, the last of {head.cluster_id}"):
        run_command(*arguments, "--state", fleet.state)


def delete_rows(directory, is_deleted):
    with SqliteStore(directory / STATE_FILE) as store:
        store.write_batch({key: None for key, _ in store.scan_prefix(b"host/") if is_deleted(key)})


def test_a_disk_that_knows_a_rollback_supplies_no_withdrawn_model(create_fleet, monkeypatch):
    fleet, directory, first = start_frozen_node(create_fleet)
    withdrawn = fleet.get_client(0).get_fleet().clusters[0]
    api.roll_back_cluster(fleet.state, "c1", first.version)
    fleet.stop_node(0)
    # As on a disk that has witnessed no version since the rollback.
    head = read_head(fleet, 0)
    numbers = range(withdrawn.version + 1, head.version + 1)
    delete_rows(
        directory, lambda key: key.endswith(tuple(build_version_name(n, "c1") for n in numbers))
    )
    monkeypatch.setattr("meshfl.admin.recovered_models._find_head", lambda *_: None)
    monkeypatch.setattr(
        "meshfl.admin.survivors.read_newest_models",
        lambda store, _, *limit: read_newest_models(store, NO_EPOCH, *limit),
    )

    def select_version(*options):
        result = run_json("recover", "--state", fleet.state, "--dry-run", *options)
        return result["clusters"][0]["source_version"]

    assert select_version() == first.version
    assert select_version("--train-from", f"c1={withdrawn.version}") == withdrawn.version
    for value in (f"c1={head.version + 1}", f"c2={first.version}", "c1"):
        with pytest.raises(api.InputError, match=f"--train-from {value}"):
            select_version("--train-from", value)


def test_versions_without_known_witnesses_outlast_disk_replacements_after_a_recovery(create_fleet):
    fleet = create_fleet(9, 3)
    fleet.start_all()
    fleet.kill_nodes(0, 1, 2)
    head = max((read_head(fleet, node) for node in range(3)), key=lambda head: head.version)
    directories = [fleet.get_directory(node) / "data" for node in range(3)]
    # As if the nodes had missed the announcement, and the witnesses' disks were lost.
    name = build_version_name(head.version, head.cluster_id)
    for directory in directories:
        delete_rows(directory, (SAVED_PREFIX + name, NAMED_PREFIX + name).__contains__)
    run_json("recover", "--state", fleet.state)
    fleet.start_all()
    for node, directory in enumerate(directories):
        wait_until(lambda: all(fleet.get_client(n).is_ready() for n in range(3)))
        fleet.stop_node(node)
        shutil.rmtree(directory)
        fleet.start_node(node)
    selection = "--cluster", head.cluster_id, "--version", head.version
    [saved] = run_json("export", "--url", fleet.get_entry(0).api_url, *selection)
    assert saved["model_hash"] == head.model_hash.hex()


@pytest.mark.parametrize(
    ("policy", "expected"),
    [(Policy(), (7, b"older")), (Policy(min_version=8), None)],
    ids=["same_settings", "other_settings"],
)
def test_a_cluster_begins_at_a_model_from_before_a_generation_without_disks(
    tmp_path, policy, expected
):
    head = Version("g1a-c2", 10**12 + 5, 5, b"lost")
    final_rounds = (("c1", 6), ("c2", 6))
    epoch = build_epoch(
        head.version, range(3), b"", (ClusterEntry(head, 3),), final_rounds=final_rounds
    )
    survivors = [
        Survivor("node-0", tmp_path, False, {}, epoch, {"c1": (9, b"other")}, {}, [], {}),
        Survivor("node-1", tmp_path, False, {}, NO_EPOCH, {"c2": (7, b"older")}, {}, [], {}),
    ]
    assert select_source(head, policy, survivors, [], {}) == expected


@pytest.mark.parametrize("later_count", [0, 2])
def test_a_recovery_saves_a_candidate_that_another_disk_proves(create_fleet, later_count):
    fleet = create_fleet(6, 2)
    fleet.start_all()
    fleet.kill_nodes(0, 1)
    paths = [fleet.get_directory(node) / "data" / STATE_FILE for node in range(2)]
    with SqliteStore(paths[0]) as holder_store, SqliteStore(paths[1]) as other_store:
        base = max(map(read_newest_epoch, (holder_store, other_store)), key=lambda e: e.number)
        epochs, model = [base], open_model(b"only a candidate")
        for _ in range(1 + later_count):
            parent, [entry] = epochs[-1], epochs[-1].record.clusters
            model_hash = model.hash if parent is base else b"lost"
            head = entry.head.build_next_version(parent.number + 1, model_hash)
            parts = parent.roster, parent.partition, (replace(entry, head=head),), parent
            chains, table = (Chain("c1", ("holder", "b", "c")),), parent.member_table
            epochs.append(build_epoch(head.version, *parts, member_table=table, chains=chains))
        version, archive = epochs[1].get_head("c1"), NodeArchive(holder_store, 0, "holder")
        archive.add_candidate(base, version, model, "holder")
        archive.add_commit(DurableState(base, accepted=epochs[1]), keeps_all=False)
        holder_store.write_batch(archive.take_rows())
        state = DurableState(epochs[-1], is_empty=False)
        other_store.write_batch(encode_states(1 << 32, {state: [5]}) | list_blobs(state, ()))
    [cluster] = run_json("recover", "--state", fleet.state)["clusters"]
    [saved] = run_json("export", "--data-dir", paths[0].parent, "--version", version.version)
    assert (saved["model_hash"], saved["witnesses"]) == (model.hash.hex(), [])
    assert later_count or cluster["source_version"] == version.version


def test_a_recovery_refuses_a_disk_of_a_later_level(create_fleet, monkeypatch):
    fleet = create_fleet(6, 1)
    monkeypatch.setattr(levels, "MAX_LEVEL", levels.MAX_LEVEL - 1)
    with pytest.raises(UnsupportedLevelError):
        run_command("recover", "--state", fleet.state)
