"""`export` through a node that witnesses nothing, and while the witnesses are unreachable."""

import hashlib
import signal
from pathlib import Path

import pytest

from meshfl.api import MeshflError, SavedVersion
from meshfl.client.versions import VersionSelection
from meshfl.protocol.records import Version
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def test_export_through_a_gateway_is_complete_or_fails(create_fleet, tmp_path):
    fleet, nodes = create_fleet(5, 5), range(5)
    fleet.start_all()
    wait_until(lambda: any(len(fleet.get_client(node).list_versions()) > 5 for node in nodes))
    gateway = min(nodes, key=lambda node: len(fleet.get_client(node).list_versions()))
    expected = run_json("export", "--state", fleet.state, "--timeout", 60)
    assert len(fleet.get_client(gateway).list_versions()) < len(expected)

    def export_until_complete(*options):
        """A head is missing from its commit until its certification."""
        try:
            return run_json("export", "--url", fleet.get_entry(gateway).api_url, *options)
        except MeshflError:
            return None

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
        (VersionSelection("c2"), [], []),
    ],
)
def test_only_missing_rounds_that_could_match_are_gaps(selection, found_rounds, expected):
    found = [SavedVersion("c1", 10 * number, number, "", "", "", ["a"]) for number in found_rounds]
    assert selection.describe_gaps(found, [Version("c1", 30, 3)]) == expected
