"""The model that `meshfl recover` begins a cluster at, if the newest disk lacks it."""

import shutil

import pytest

from meshfl import api
from meshfl.host.archive import read_model, read_newest_epoch
from meshfl.node.storage.data_directory import read_identity
from meshfl.node.storage.export import open_snapshot
from tests.support.commands import run_command, run_json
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
