"""A corruption has destroyed the save ledger and all device states of the newest disk."""

import shutil

import pytest

from meshfl.archive.layout import STATE_PREFIX, list_versions
from meshfl.archive.save_ledger import UNSAVED_KEY
from meshfl.errors import MeshflError
from meshfl.node.storage.export import open_snapshot
from meshfl.storage.data_directory import STATE_FILE, open_store, read_identity
from tests.admin.test_recovered_models import read_head
from tests.support.commands import run_command, run_json
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until


def corrupt_store(data_directory, is_repaired, lost_prefixes=()):
    with open_snapshot(data_directory) as store:
        identity = read_identity(store)
    path = data_directory / STATE_FILE
    with open_store(path, identity) as store:
        keys = [key for prefix in lost_prefixes for key, _ in store.scan_prefix(prefix)]
        store.write_batch({**dict.fromkeys(keys), b"node/other": b"some value"})
    path.write_bytes(path.read_bytes().replace(b"some value", b"some valud"))
    if is_repaired:
        with open_store(path, identity):
            pass


@pytest.mark.parametrize("is_repaired", [False, True])
def test_a_disk_without_states_supplies_its_newer_versions(create_fleet, tmp_path, is_repaired):
    fleet = create_fleet(5, 5)
    fleet.start_all()
    fleet.stop_node(0)
    older = read_head(fleet, 0)
    for node in range(1, 5):
        post_next_reading(fleet.get_client(node), fleet.get_device_id(node))

    def has_newer_model(node):
        versions = fleet.get_client(node).list_versions()
        return any(
            v.round > older.round + 1 and v.model_hash != older.model_hash.hex() for v in versions
        )

    holder = wait_until(lambda: next(filter(has_newer_model, range(1, 5)), None))
    fleet.kill_nodes(*range(1, 5))
    for node in set(range(1, 5)) - {holder}:
        shutil.rmtree(fleet.get_directory(node) / "data")
    directory = fleet.get_directory(holder) / "data"
    with open_snapshot(directory) as store:
        versions = [stored.version for stored in list_versions(store)]
    expected = {(version.cluster_id, version.version) for version in versions}
    corrupt_store(directory, is_repaired, [UNSAVED_KEY, STATE_PREFIX])

    def list_exported(*options):
        return {(row["cluster_id"], row["version"]) for row in run_json("export", *options)}

    assert list_exported("--data-dir", directory) == expected
    with pytest.raises(MeshflError, match="no epoch names the last round"):
        run_command("export", "--data-dir", directory, "--all", "--output", tmp_path / "all")
    assert len(list((tmp_path / "all").iterdir())) == len(expected)

    [cluster] = run_json("recover", "--state", fleet.state)["clusters"]
    assert cluster["source_version"] == cluster["newest_known_version"] == versions[-1].version
    assert read_head(fleet, 0).model_hash == versions[-1].model_hash
    assert list_exported("--data-dir", directory) == expected
    fleet.start_all()
    assert expected <= list_exported("--state", fleet.state)
