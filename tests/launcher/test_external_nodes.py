"""Nodes that the operator starts with `meshfl node` while `meshfl up` runs."""

import json
import shutil
import time
from contextlib import ExitStack, closing

import msgspec
import pytest
from msgspec.structs import replace

from meshfl.admin.discovery import connect_fleet
from meshfl.checker.files import read_history
from meshfl.launcher.collected_run import load_run
from meshfl.node.config import read_node_list
from meshfl.node.history_file import get_history_path
from meshfl.protocol.history import VisibleRange
from meshfl.readings.fleet import open_fleet
from meshfl.report.observer import SHUTDOWN_SECONDS, UNFINISHED_ROUND_FACTOR
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import BackgroundCommand, run_command
from tests.support.running_fleet import wait_for_new_version
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """A finished run in which a replaced node-0 and an enrolled node-4 outlived `up`."""
    directory = tmp_path_factory.mktemp("run")
    generate_fleet(directory / "fleet", 40, days=7, scenario="uniform", tag_samples=True)
    state = directory / "state"
    options = ["--state", state, "--nodes", 4, "--round-interval", 0.3, "--report", "live.json"]
    options += ["--train-fraction", 0.95, "--replay", 1, "--capture", "capture"]
    with ExitStack() as stack:

        def start_command(log_path, *arguments):
            return stack.enter_context(closing(BackgroundCommand(log_path, *arguments)))

        up = start_command(directory / "up.log", "up", "fleet", *options)
        up.wait_for_output("round 2 served")
        device_ids = [node.list_devices()[0].device_id for node in connect_fleet(state).nodes]
        run_command("device", "enroll", "new", "--neighbors", device_ids[1], "--state", state)
        run_command("device", "replace", device_ids[0], "--whole-node", "--state", state)
        up.wait_for_output("its replacement starts with")
        # The working directory differs from that of `up`, whose --capture is a relative path.
        nodes = [
            start_command(tmp_path_factory.mktemp("node") / "node.log", "node", entry.config)
            for entry in read_node_list(state)[::4]
        ]
        for _ in range(2):
            wait_for_new_version(connect_fleet(state).nodes[:4])
        wait_until(lambda: connect_fleet(state).nodes[4].get_summary().epoch > 2)
        up.process.terminate()
        up.wait_for_exit()
        round_seconds = json.loads((directory / "live.json").read_text())["round_seconds"]["p50"]
        # The workload: both nodes run until the next round would count as unfinished.
        time.sleep(SHUTDOWN_SECONDS + UNFINISHED_ROUND_FACTOR * round_seconds + 1)
        for node in nodes:
            node.process.terminate()
        for node in nodes:
            node.wait_for_exit()
    return directory


@pytest.mark.parametrize("node_index", [0, 4], ids=["replaced", "enrolled"])
def test_an_external_node_takes_the_replay_of_the_run(run_directory, node_index):
    config_path = read_node_list(run_directory / "state")[node_index].config
    events = [entry.event for entry in read_history(get_history_path(config_path))]
    last_range = [event for event in events if isinstance(event, VisibleRange)][-1]
    assert last_range.train_fraction == 0.95
    assert last_range.revealed_step_count >= 2


def test_an_external_node_takes_the_capture_of_the_run(run_directory):
    node_names = sorted(path.name[:6] for path in (run_directory / "capture").iterdir())
    assert node_names == [f"node-{number}" for number in (0, 0, 1, 2, 3, 4)]
    result = run_command("audit", "--state", run_directory / "state", run_directory / "capture")
    assert result.exit_code == 0, result.output


def test_audit_is_incomplete_without_the_capture_of_an_enrolled_node(run_directory):
    paths = (run_directory / "capture").glob("node-[0-3]-*")
    result = run_command("audit", run_directory / "fleet", *paths)
    assert result.exit_code == 2
    assert "device indexes 40" in result.output


def test_audit_is_incomplete_without_the_capture_of_a_replacement(run_directory):
    paths = set((run_directory / "capture").iterdir())
    paths.remove(max(run_directory.glob("capture/node-0-*"), key=lambda path: path.stat().st_mtime))
    result = run_command("audit", "--state", run_directory / "state", *paths)
    assert result.exit_code == 2
    assert "No capture of node-0" in result.output


def test_nodes_that_outlive_up_cause_no_stall_in_the_report(run_directory, tmp_path):
    for node in (run_directory / "state").glob("node-*"):
        options = ["--history", node / "history.jsonl", "--output", tmp_path / f"{node.name}.xz"]
        assert run_command("collect", node / "node.toml", *options).exit_code == 0
    for source in (run_directory / "state", tmp_path):
        path = tmp_path / "report.json"
        result = run_command("report", run_directory / "fleet", source, "--report", path)
        assert result.exit_code == 0, result.output
        report = json.loads(path.read_text())
        assert (report["unfinished_round_count"], report["stalled_seconds"]) == (0, 0)


def test_a_boot_after_the_end_of_up_extends_the_run(run_directory, tmp_path):
    state = shutil.copytree(run_directory / "state", tmp_path / "state")
    history_path = state / "node-1/history.jsonl"
    boot = replace(next(read_history(history_path)), time=time.time())
    with history_path.open("ab") as file:
        file.write(msgspec.json.encode(boot) + b"\n")
    observer = load_run(open_fleet(run_directory / "fleet"), [state]).observer
    assert observer.list_unfinished_rounds(0.3)
