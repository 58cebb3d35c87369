"""`meshfl recover` on the disks of a forked fleet."""

import shutil

import pytest

from meshfl.archive.layout import list_versions
from meshfl.errors import InputError
from meshfl.node.storage.export import open_snapshot
from tests.admin.test_recovery_without_states import corrupt_store
from tests.operations.test_staged_rollout import check_roster, start_nodes, write_device_ids
from tests.support.commands import run_json
from tests.support.waiting import wait_until

DISTRICT, OTHERS = range(3), range(3, 7)


def read_versions(*data_directories):
    versions = set()
    for directory in data_directories:
        with open_snapshot(directory) as store:
            versions |= {stored.version for stored in list_versions(store)}
    return versions


def test_recovery_continues_one_chain_and_hides_the_other(create_fleet, tmp_path):
    options = "--installed", write_device_ids(tmp_path / "district.csv", DISTRICT)
    fleet = create_fleet(7, 7, "uniform", "stream", options)
    directories = [fleet.get_directory(node) / "data" for node in range(7)]

    def run_nodes(nodes):
        start_nodes(fleet, nodes)
        check_roster(fleet, nodes)
        for _ in range(2):
            fleet.wait_for_new_version(*nodes)
        fleet.kill_nodes(*nodes)

    def restore_directory(source, target):
        shutil.rmtree(target)
        shutil.copytree(source, target)

    def check_recovery(*arguments, late_directory=None):
        [cluster] = run_json("recover", "--state", fleet.state, *arguments)["clusters"]
        assert cluster["source_version"] in {version.version for version in valid_versions}
        if late_directory:
            run_json("recover", "--state", fleet.state, "--rejoin", "--data-dir", late_directory)
            shutil.move(late_directory, directories[0])
        assert read_versions(*directories[:3]) == common_versions
        assert read_versions(*directories) <= valid_versions

    run_nodes(DISTRICT)
    common_versions = read_versions(*directories[:3])
    snapshots = [shutil.copytree(directories[n], tmp_path / f"snapshot-{n}") for n in DISTRICT]
    run_nodes(range(7))
    valid_versions = read_versions(*directories)
    for node in DISTRICT:
        restore_directory(snapshots[node], directories[node])
    run_nodes(DISTRICT)
    assert common_versions and read_versions(*directories) - valid_versions
    undecided_state = shutil.copytree(fleet.state, tmp_path / "undecided")

    with pytest.raises(InputError, match="undecided fork"):
        run_json("recover", "--state", fleet.state)
    # Only its salvaged head then tells that this disk is on the other chain.
    corrupt_store(directories[1], is_repaired=True)
    late_directory = shutil.move(directories[0], tmp_path / "late")
    check_recovery("--data-dir", directories[3], late_directory=late_directory)

    restore_directory(undecided_state, fleet.state)
    for node in DISTRICT:
        shutil.rmtree(directories[node])
    start_nodes(fleet, range(7))
    fleet.wait_for_new_version(*range(7))
    fleet.kill_nodes(*DISTRICT)
    for node in DISTRICT:
        restore_directory(undecided_state / f"node-{node}/data", directories[node])
    start_nodes(fleet, DISTRICT)
    wait_until(lambda: all("halted: fork" in fleet.read_log(node) for node in DISTRICT))
    fleet.wait_for_new_version(*OTHERS)
    fleet.kill_nodes(*range(7))
    valid_versions |= read_versions(*directories[3:])
    check_recovery()
