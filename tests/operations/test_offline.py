"""`export` and `collect` on the data directories of nodes that were killed."""

import hashlib
import shutil
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from meshfl.api import InputError, MeshflError, connect_fleet, read_report
from meshfl.checker.files import read_history
from meshfl.checker.verify import verify_histories
from meshfl.client.results import encode_results, read_results
from meshfl.protocol.history import Persist, Serve, Traffic
from meshfl.protocol.settings import FleetSettings
from meshfl.storage.store import SqliteStore
from tests.support.commands import run_command, run_json
from tests.support.directories import read_tree
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until

NODES = range(3)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with closing(ProcessFleet(tmp_path_factory.mktemp("killed"), 30, 3)) as fleet:
        fleet.start_all()
        client = connect_fleet(fleet.state)
        wait_until(lambda: len(client.list_versions()) >= 6)
        fleet.device_nodes = {
            device.device_id: node
            for node in NODES
            for device in fleet.get_client(node).list_devices()
        }
        fleet.saved_versions = client.list_versions()
        fleet.kill_nodes(*NODES)
    return fleet


def test_each_witness_exports_each_saved_version_without_modification(fleet, tmp_path):
    tree = read_tree(fleet.state)
    for saved in fleet.saved_versions:
        for witness in saved.witnesses:
            data_directory = fleet.get_directory(fleet.device_nodes[witness]) / "data"
            options = "--version", saved.version, "--output", tmp_path / witness
            (exported,) = run_json("export", "--data-dir", data_directory, *options)
            model = Path(exported["path"]).read_bytes()
            assert hashlib.sha256(model).hexdigest() == saved.model_hash
    assert read_tree(fleet.state) == tree


def test_a_damaged_model_costs_only_its_own_version(fleet, tmp_path):
    data_directory = shutil.copytree(fleet.get_directory(0) / "data", tmp_path / "data")
    command = "export", "--data-dir", data_directory, "--output", tmp_path / "models"
    first, second, *others = run_json(*command, "--all")
    database = data_directory / "state.sqlite"
    # Closing the store moves the log's content into the database file.
    SqliteStore(database).close()
    model, *other_models = (Path(saved["path"]).read_bytes() for saved in (first, second, *others))
    # Versions share their header and the tensors that a round did not train.
    parts = (model[start : start + 64] for start in range(0, len(model), 64))
    content = database.read_bytes()
    part = next(p for p in parts if p in content and not any(p in m for m in other_models))
    database.write_bytes(content.replace(part, b"?" * len(part)))
    assert run_json(*command, "--version", second["version"]) == [second]
    with pytest.raises(MeshflError, match="another witness"):
        run_command(*command, "--version", first["version"])
    shutil.rmtree(tmp_path / "models")
    with pytest.raises(MeshflError, match=f"version {first['version']}: model"):
        run_command(*command, "--all")
    written_paths = set(map(str, (tmp_path / "models").iterdir()))
    assert written_paths == {saved["path"] for saved in (second, *others)}


def test_a_zeroed_root_page_costs_no_version(fleet, tmp_path):
    data_directory = shutil.copytree(fleet.get_directory(0) / "data", tmp_path / "data")
    command = "export", "--data-dir", data_directory, "--all", "--output", tmp_path / "models"
    expected = run_json(*command)
    shutil.rmtree(tmp_path / "models")
    database = data_directory / "state.sqlite"
    SqliteStore(database).close()
    content = database.read_bytes()
    database.write_bytes(content[:4096] + bytes(4096) + content[8192:])
    assert run_json(*command) == expected


def test_export_refuses_another_directory(tmp_path):
    with pytest.raises(InputError, match="pass a node's data directory"):
        run_command("export", "--data-dir", tmp_path)
    assert not list(tmp_path.iterdir())


def collect_node(fleet, node, output_directory, *options, history=None):
    archive = output_directory / f"node-{node}.xz"
    history = history or fleet.directory / f"node-{node}.jsonl"
    arguments = fleet.get_entry(node).config, "--history", history, "--output", archive
    assert run_command("collect", *arguments, *options).exit_code == 0
    return archive


def test_archives_give_the_verdict_and_report_of_the_histories(fleet, tmp_path):
    archives = [collect_node(fleet, node, tmp_path) for node in NODES]
    histories = sorted(fleet.directory.glob("*.jsonl"))
    verdict = verify_histories(archives)
    assert verdict.passed
    assert verdict.format_text() == verify_histories(histories).format_text()
    reports = []
    for paths in (archives, [*histories, fleet.state]):
        run_command("report", fleet.directory / "fleet", *paths, "--report", tmp_path / "r.json")
        reports.append(read_report(tmp_path / "r.json"))
    assert reports[0].clusters == reports[1].clusters
    assert reports[0].bytes_per_device_round == reports[1].bytes_per_device_round
    # A round that completed within the time resolution of the kill can move behind it.
    assert len(reports[1].rounds) - len(reports[0].rounds) in (0, 1)
    for archived, original in zip(reports[0].rounds, reports[1].rounds, strict=False):
        assert -0.002 < archived.elapsed_seconds - original.elapsed_seconds < 0.102


def test_archive_keeps_the_order_of_each_devices_events(fleet, tmp_path):
    def group_events(path):
        events = defaultdict(list)
        for entry in read_history(path):
            for device in () if isinstance(entry.event, Persist | Traffic) else entry.devices:
                events[device].append(entry.event)
        return events

    archive = collect_node(fleet, 0, tmp_path, "--time-resolution", 1000)
    assert group_events(archive) == group_events(fleet.directory / "node-0.jsonl")


def test_archive_keeps_a_vote_before_fsync_visible(fleet, tmp_path):
    entries = list(read_history(fleet.directory / "node-0.jsonl"))
    entries.sort(key=lambda entry: isinstance(entry.event, Persist))
    history = tmp_path / "late-fsync.jsonl"
    history.write_bytes(msgspec.json.Encoder().encode_lines(entries))
    archive = collect_node(fleet, 0, tmp_path, "--time-resolution", 1000, history=history)
    rules = {violation.rule for violation in verify_histories([archive]).violations}
    assert "vote_before_fsync" in rules


def test_size_limit_omits_models_and_keeps_the_history(fleet, tmp_path):
    complete = collect_node(fleet, 0, tmp_path / "complete")
    max_bytes = complete.stat().st_size - 1
    limited = collect_node(fleet, 0, tmp_path / "limited", "--max-bytes", max_bytes)
    assert limited.stat().st_size <= max_bytes
    assert read_results(limited).history == read_results(complete).history
    serves = [entry.event for entry in read_history(limited) if isinstance(entry.event, Serve)]
    assert serves[-1].model_hash in list(read_results(complete).models)[:2]
    assert read_results(limited).models.items() < read_results(complete).models.items()


def test_encoding_changes_only_the_precision_of_times(fleet, tmp_path):
    entries = list(read_history(fleet.directory / "node-1.jsonl"))
    archive = tmp_path / "node.xz"
    archive.write_bytes(encode_results(FleetSettings(fleet_id="f"), entries, {}))
    expected = [msgspec.structs.replace(e, time=round(e.time * 1000) / 1000) for e in entries]
    assert list(read_history(archive)) == expected
    archive.write_bytes(archive.read_bytes()[:-20])
    with pytest.raises(InputError, match="not a complete result archive"):
        read_results(archive)
