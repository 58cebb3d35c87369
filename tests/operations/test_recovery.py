"""`meshfl recover` on real processes."""

import itertools
import json
import shutil
from pathlib import Path

import pytest
from msgspec import msgpack

from meshfl.admin.recovery import compute_first_epoch
from meshfl.admin.registry import open_operator_state, read_registry
from meshfl.api import InputError
from meshfl.archive.holder_rule import Candidate
from meshfl.archive.layout import build_candidate_key, read_newest_epoch
from meshfl.node.config import read_config, read_provisioning
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.records import compute_hash
from meshfl.storage.data_directory import Identity, open_directory
from meshfl.storage.store import SqliteStore
from tests.support.commands import run_command, run_json
from tests.support.directories import read_tree
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until

UNIX_SECONDS = 1_800_000_000
YEAR_SECONDS = 366 * 86400


def get_data_directory(fleet, node):
    return fleet.get_directory(node) / "data"


def read_values(data_directory):
    with open_snapshot(data_directory) as store:
        changing_keys = b"node/identity", b"node/commit-count"
        return {value for key, value in store.scan_prefix(b"") if key not in changing_keys}


@pytest.fixture
def stopped_fleet(create_fleet):
    fleet = create_fleet(30, 3)
    fleet.start_all()
    fleet.kill_nodes(0, 1, 2)
    return fleet


def test_one_survivor_restarts_the_fleet_and_the_others_rejoin(create_fleet, tmp_path):
    fleet = create_fleet(30, 3)
    fleet.start_all()
    clients = [fleet.get_client(node) for node in range(3)]
    device_ids = [fleet.get_device_id(node) for node in range(3)]
    origins = list(map(post_next_reading, clients, device_ids))
    old_versions = wait_until(clients[0].list_versions)
    fleet.kill_nodes(0)
    # The lost nodes issue epochs that the survivor never sees.
    fleet.wait_for_new_version(1, 2)
    old_epoch = clients[1].get_fleet().epoch
    fleet.kill_nodes(1, 2)
    old_node_directory = shutil.copytree(fleet.get_directory(2), tmp_path / "old-node")
    for node in (1, 2):
        shutil.rmtree(get_data_directory(fleet, node))
    newest = run_json("export", "--data-dir", get_data_directory(fleet, 0))[-1]
    old_values = read_values(get_data_directory(fleet, 0))

    result = run_json("recover", "--state", fleet.state)

    assert (result["voting_nodes"], result["lost_nodes"]) == (["node-0"], ["node-1", "node-2"])
    assert result["epoch"] > old_epoch
    assert old_values <= read_values(get_data_directory(fleet, 0))
    with open_snapshot(get_data_directory(fleet, 0)) as store:
        (entry,) = read_newest_epoch(store).record.clusters
    assert entry.head.model_hash.hex() == newest["model_hash"]
    assert entry.head.cluster_id != newest["cluster_id"]

    fleet.start_node(0)
    fleet.start_node(2, config=old_node_directory / "node.toml")
    wait_until(clients[2].get_fleet)
    fleet.wait_for_new_version(0)
    assert clients[0].get_device(device_ids[0]).cluster_id == entry.head.cluster_id
    assert clients[0].list_versions()[: len(old_versions)] == old_versions
    assert clients[0].get_model(old_versions[0].model_hash)
    wait_until(lambda: result["fleet_id"] in fleet.read_log(2))
    assert clients[2].get_fleet().epoch < result["epoch"]
    assert "previous generation" in run_command("status", "--state", fleet.state).stdout
    fleet.stop_node(2)

    old_disk = "--data-dir", old_node_directory / "data"
    fleet.start_node(2, *old_disk)
    assert fleet.wait_for_exit(2) != 0
    run_json("recover", "--state", fleet.state, "--rejoin", *old_disk)
    fleet.start_node(2, *old_disk)
    fleet.start_node(1)
    fleet.wait_for_new_version(0, 1, 2)
    wait_until(lambda: clients[0].get_fleet().roster_size == 30)
    for node in (0, 2):
        assert clients[node].get_forecast(device_ids[node]).origin == origins[node]
    fleet.check_histories()


def test_roster_omits_a_survivor_without_a_path_to_the_others(create_fleet):
    fleet = create_fleet(400, 6)
    fleet.start_all()
    fleet.kill_nodes(*range(6))
    first, second = next(
        (first, second)
        for first, second in itertools.combinations(range(6), 2)
        if f"node-{second}" not in read_config(fleet.get_entry(first).config).peers
    )
    options = [f"--data-dir={get_data_directory(fleet, node)}" for node in (first, second)]
    result = run_json("recover", "--state", fleet.state, *options)
    (voter,) = (node for node in (first, second) if f"node-{node}" in result["voting_nodes"])
    assert result["roster_size"] <= len(read_provisioning(fleet.get_entry(voter).config).specs)
    assert len(result["rejoining_nodes"]) == 5
    fleet.start_node(voter)
    client = fleet.get_client(voter)
    wait_until(lambda: any(saved.version > result["epoch"] for saved in client.list_versions()))


def test_interruption_at_any_write_is_repaired_by_another_run(stopped_fleet, tmp_path):
    fleet = stopped_fleet
    shutil.rmtree(get_data_directory(fleet, 2))
    original = shutil.copytree(fleet.state, tmp_path / "original")
    models = [run_json("export", "--data-dir", get_data_directory(fleet, n))[-1] for n in (0, 1)]
    expected_hash = max(models, key=lambda saved: saved["version"])["model_hash"]

    def run_interrupted(write_count):
        counter = itertools.count()

        def wrap_method(method):
            def call_method(*arguments):
                if next(counter) == write_count:
                    raise InterruptedError
                return method(*arguments)

            return call_method

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(SqliteStore, "write_batch", wrap_method(SqliteStore.write_batch))
            patch.setattr(Path, "replace", wrap_method(Path.replace))
            try:
                run_json("recover", "--state", fleet.state)
            except InterruptedError:
                return True
        return False

    for write_count in itertools.count():
        shutil.rmtree(fleet.state)
        shutil.copytree(original, fleet.state)
        was_interrupted = run_interrupted(write_count)
        result = run_json("recover", "--state", fleet.state)
        for node in (0, 1):
            assert read_config(fleet.get_entry(node).config).settings.fleet_id == result["fleet_id"]
            identity = Identity(result["fleet_id"], f"node-{node}")
            with open_directory(get_data_directory(fleet, node), identity) as stores:
                epoch = read_newest_epoch(stores.state)
            assert (epoch.number, len(epoch.roster)) == (result["epoch"], 20)
            assert epoch.record.clusters[0].head.model_hash.hex() == expected_hash
        if not was_interrupted:
            break
    assert write_count >= 10
    fleet.start_all()


def test_refused_and_dry_runs_change_nothing(stopped_fleet, create_fleet, tmp_path):
    fleet, other_fleet = stopped_fleet, create_fleet(6, 1)
    command = "recover", "--state", fleet.state
    copy = shutil.copytree(get_data_directory(fleet, 0), tmp_path / "copy")
    tree = read_tree(fleet.state)
    assert "nothing was changed" in run_command(*command, "--dry-run").stdout
    for directories, message in (
        ([get_data_directory(other_fleet, 0)], "another fleet"),
        ([tmp_path / "absent"], "pass a node's data directory"),
        ([copy, get_data_directory(fleet, 0)], "both belong to node-0"),
    ):
        with pytest.raises(InputError, match=message):
            run_command(*command, *(f"--data-dir={path}" for path in directories))
    assert read_tree(fleet.state) == tree
    with pytest.raises(InputError, match="no data directory holds the fleet's clusters"):
        run_command("recover", "--state", other_fleet.state)
    fleet.start_node(2)
    wait_until(fleet.get_client(2).get_fleet)
    with pytest.raises(InputError, match="in use"):
        run_command(*command)
    assert not (fleet.state / "generations.json").exists()


def test_wiped_and_corrupt_directories_do_not_prevent_recovery(stopped_fleet):
    fleet = stopped_fleet
    shutil.rmtree(get_data_directory(fleet, 1))
    fleet.start_node(1)
    device_id = fleet.get_device_id(1)
    origin = post_next_reading(fleet.get_client(1), device_id)
    fleet.stop_node(1)
    for path in get_data_directory(fleet, 2).glob("state.sqlite*"):
        path.write_bytes(b"?" * path.stat().st_size)
    assert run_json("recover", "--state", fleet.state)["roster_size"] == 30
    fleet.start_all()
    assert fleet.get_client(1).get_forecast(device_id).origin == origin


def test_recovery_warns_of_a_candidate_whose_commit_no_survivor_has(create_fleet):
    fleet = create_fleet(10, 1)
    fleet.start_all()
    wait_until(fleet.get_client(0).list_versions)
    fleet.stop_node(0)
    data_directory = get_data_directory(fleet, 0)
    with SqliteStore(data_directory / "state.sqlite") as store:
        base = read_newest_epoch(store)
        numbers, head = (base.number, base.number + 1), base.record.clusters[0].head
        for version in (head.build_next_version(n, compute_hash(b"model")) for n in numbers):
            candidate = Candidate(version, base.number, base.hash, "holder", b"model")
            store.write_batch({build_candidate_key(version): msgpack.encode(candidate)})
    result = run_command("recover", "--state", fleet.state, "--json")
    assert json.loads(result.stdout)["undecided_versions"] == {"node-0": [numbers[1]]}
    assert f"node-0 has candidates for version {numbers[1]}," in result.stderr
    fleet.start_all()
    assert numbers[1] not in [saved.version for saved in fleet.get_client(0).list_versions()]
    fleet.stop_node(0)
    rows = run_json("export", "--data-dir", data_directory, "--candidates", "--version", numbers[1])
    assert version.model_hash.hex() in [row["model_hash"] for row in rows]


def test_recovery_from_a_copy_of_the_state_store_alone_keeps_readings(create_fleet, tmp_path):
    fleet = create_fleet(10, 1)
    fleet.start_all()
    device_id = fleet.get_device_id(0)
    origin = post_next_reading(fleet.get_client(0), device_id)
    fleet.kill_nodes(0)
    for path in get_data_directory(fleet, 0).glob("state.sqlite*"):
        shutil.move(path, tmp_path)
    run_json("recover", "--state", fleet.state, "--data-dir", tmp_path)
    (converted_path,) = set(tmp_path.iterdir()) - {tmp_path / "state.sqlite-commits"}
    shutil.move(converted_path, get_data_directory(fleet, 0))
    fleet.start_all()
    assert fleet.get_client(0).get_forecast(device_id).origin == origin


def test_roster_follows_enrollments_and_revocations(create_fleet):
    fleet = create_fleet(10, 1)
    fleet.start_all()
    client = fleet.get_client(0)
    neighbor_id, *revoked_ids = [device.device_id for device in client.list_devices()[:4]]
    enrollment = "--state", fleet.state, "--neighbors", neighbor_id
    run_command("device", "enroll", "before", "--node", "node-0", *enrollment)
    for device_id in revoked_ids:
        run_command("device", "revoke", device_id, "--state", fleet.state)
    fleet.kill_nodes(0)
    assert run_json("recover", "--state", fleet.state)["roster_size"] == 8
    run_command("device", "enroll", "after", *enrollment)
    fleet.start_all()
    wait_until(lambda: client.get_fleet().roster_size == 9)


def test_epoch_numbers_exceed_unseen_epochs_and_stay_exact_in_json():
    epoch = 0
    for _ in range(5000):
        unseen_epoch = epoch + 1000 * 30 * YEAR_SECONDS
        epoch = compute_first_epoch(epoch, UNIX_SECONDS)
        assert unseen_epoch < epoch < 2**53
    assert compute_first_epoch(epoch, unix_seconds=0) > epoch
    with pytest.raises(InputError, match="no epoch numbers remain"):
        compute_first_epoch(2**53 - 10, UNIX_SECONDS)


def test_later_recovery_from_the_same_backup_exceeds_the_earlier_one():
    lost_epoch = compute_first_epoch(7, UNIX_SECONDS) + 100 * 3600
    assert compute_first_epoch(7, UNIX_SECONDS + 3600) > lost_epoch


def test_a_damaged_signed_change_is_written_to_no_store(create_fleet):
    fleet = create_fleet(4, 1)
    run_command(
        "device", "revoke", read_registry(fleet.state).device_ids[0], "--state", fleet.state
    )
    with open_operator_state(fleet.state) as state:
        [change] = state.registry.changes
        state.registry.changes[0] = change[:-1] + bytes([change[-1] ^ 1])
        state.save_registry()
    with pytest.raises(InputError, match="signed change 0 in operator/ is damaged"):
        run_command("recover", "--state", fleet.state)
