"""`export` through a node that witnesses nothing, and while the witnesses are unreachable."""

import hashlib
import signal
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import pytest

from meshfl.api import MeshflError, SavedVersion
from meshfl.client.versions import VersionSelection
from meshfl.protocol.records import Version
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def try_export(fleet, nodes, *options):
    """A head is missing until its holders have written its commit."""
    url_options = [f"--url={fleet.get_entry(node).api_url}" for node in nodes]
    try:
        return run_json("export", *url_options, *options)
    except MeshflError:
        return None


def test_export_through_a_gateway_is_complete_or_fails(create_fleet, tmp_path):
    fleet, nodes = create_fleet(5, 5), range(5)
    fleet.start_all()
    wait_until(lambda: any(len(fleet.get_client(node).list_versions()) > 5 for node in nodes))
    gateway = min(nodes, key=lambda node: len(fleet.get_client(node).list_versions()))
    expected = run_json("export", "--state", fleet.state, "--timeout", 60)
    assert len(fleet.get_client(gateway).list_versions()) < len(expected)
    export_until_complete = partial(try_export, fleet, [gateway])

    exported = wait_until(lambda: export_until_complete("--all", "--output", tmp_path / "all"))
    hashes = [hashlib.sha256(Path(row["path"]).read_bytes()).hexdigest() for row in exported]
    assert hashes[: len(expected)] == [row["model_hash"] for row in expected]
    (newest,) = wait_until(lambda: export_until_complete("--output", tmp_path / "newest"))
    assert newest["version"] >= expected[-1]["version"]

    witness = max(nodes, key=lambda node: len(fleet.get_client(node).list_versions()))
    for node in set(nodes) - {witness}:
        fleet.processes[node].send_signal(signal.SIGSTOP)
    wait_until(lambda: fleet.get_client(witness).list_devices()[0].state == "paused")
    command = "export", "--state", fleet.state, "--timeout", 2, "--output", tmp_path / "models"
    with pytest.raises(MeshflError, match=r"may have newer versions|newest versions are unknown"):
        run_command(*command)
    saved = fleet.get_client(witness).list_versions()[0]
    result = run_command(*command, "--version", saved.version)
    assert f"version {saved.version}," in result.stdout
    assert "4 of 5 nodes failed" in result.stderr


@pytest.mark.parametrize(
    ("selection", "found_rounds", "expected"),
    [
        (VersionSelection(), [1, 2, 3], []),
        (VersionSelection(), [1, 3], ["1 of the 3 rounds of c1 were not found, up to round 2"]),
        (VersionSelection(newest_only=True), [3], []),
        (
            VersionSelection(newest_only=True),
            [1],
            ["2 of the 3 rounds of c1 were not found, up to round 3"],
        ),
        (VersionSelection(version=10), [1], []),
        (
            VersionSelection(version=10),
            [3],
            ["2 of the 3 rounds of c1 were not found, up to round 2"],
        ),
        (VersionSelection(version=15), [1, 2], []),
        (
            VersionSelection(version=15),
            [1],
            ["1 of the 3 rounds of c1 were not found, up to round 2"],
        ),
        (VersionSelection(version=25), [2], []),
        (
            VersionSelection(version=30),
            [2],
            ["1 of the 3 rounds of c1 were not found, up to round 3"],
        ),
        (VersionSelection(version=5), [1], []),
        (VersionSelection(version=31), [], []),
        (VersionSelection("c2"), [], []),
    ],
)
def test_only_missing_rounds_that_could_match_are_gaps(selection, found_rounds, expected):
    found = [SavedVersion("c1", 10 * number, number, "", "", "", ["a"]) for number in found_rounds]
    assert selection.describe_gaps(found, [Version("c1", 30, 3)]) == expected


@pytest.mark.parametrize(("other_id", "gap_count"), [("c2", 1), ("g1a-1", 0)])
def test_a_version_of_one_cluster_may_be_missing_from_its_contemporaries(other_id, gap_count):
    selection, found = VersionSelection(version=10), [SavedVersion("c1", 10, 1, "", "", "", ["a"])]
    heads = [Version("c1", 30, 3), Version(other_id, 30, 3)]
    assert len(selection.describe_gaps(found, heads)) == gap_count
    assert len(selection.describe_missing_ends(found, {"c1": 3, other_id: 3})) == gap_count


def test_export_of_one_version_names_the_clusters_that_it_cannot_reach(create_fleet, tmp_path):
    fleet = create_fleet(12, 12, "regional")
    fleet.start_all()
    nodes_by_cluster = defaultdict(list)
    for node in range(12):
        nodes_by_cluster[fleet.get_client(node).list_devices()[0].cluster_id].append(node)
    assert len(nodes_by_cluster) > 1
    fleet.wait_for_new_version(*range(12))
    counts = Counter(row["version"] for row in wait_until(lambda: try_export(fleet, range(12))))
    version = min(number for number, count in counts.items() if count == len(nodes_by_cluster))
    assert len(try_export(fleet, [0], "--version", version)) == len(nodes_by_cluster)

    cluster_id, reachable_nodes = min(nodes_by_cluster.items(), key=lambda item: len(item[1]))
    fleet.kill_nodes(*set(range(12)).difference(reachable_nodes))
    url_options = [f"--url={fleet.get_entry(node).api_url}" for node in reachable_nodes]
    arguments = "export", *url_options, "--version", version, "--output", tmp_path / "models"
    wait_until(lambda: fleet.get_client(reachable_nodes[0]).list_devices()[0].state == "paused")
    with pytest.raises(MeshflError, match="the result is incomplete") as error_info:
        run_command(*arguments)
    written_ids = {path.name.partition("-v")[0] for path in (tmp_path / "models").iterdir()}
    assert cluster_id in written_ids and written_ids != nodes_by_cluster.keys()
    for missing_id in nodes_by_cluster.keys() - written_ids:
        assert f"rounds of {missing_id} were not found" in str(error_info.value)
    assert run_command(*arguments, "--cluster", cluster_id).exit_code == 0
