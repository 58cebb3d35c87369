import json
import shutil
from contextlib import closing

import pytest

from meshfl.errors import InputError
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import BackgroundCommand, run_command

LABEL = "<b>$a & b$</b>"


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """Holds the fleet, the state and the report of a finished run."""
    directory = tmp_path_factory.mktemp("run")
    fleet = generate_fleet(directory / "fleet", 60, days=7, scenario="uniform")
    rows = [f"{device_id},{LABEL}\n" for device_id in fleet.device_ids]
    (fleet.path / "labels.csv").write_text("".join(["device_id,label\n", *rows]))
    options = ["--state", "state", "--rounds", 4, "--report", "live.json"]
    with closing(BackgroundCommand(directory / "up.log", "up", "fleet", *options)) as up:
        up.wait_for_exit()
    return directory


def build_report(run_directory, tmp_path, *arguments):
    path = tmp_path / "report.json"
    result = run_command("report", run_directory / "fleet", *arguments, "--report", path)
    assert result.exit_code == 0, result.output
    return json.loads(path.read_text())


def test_state_directory_and_archives_give_the_report_of_the_live_run(run_directory, tmp_path):
    for node in (run_directory / "state").glob("node-*"):
        options = ["--history", node / "history.jsonl", "--output", tmp_path / f"{node.name}.xz"]
        assert run_command("collect", node / "node.toml", *options).exit_code == 0
    expected = json.loads((run_directory / "live.json").read_text())
    for source in (run_directory / "state", tmp_path):
        report = build_report(run_directory, tmp_path, source)
        for name in ("device_count", "clusters", "bytes_per_device_round", "error"):
            assert report[name] == expected[name]
        assert [entry["round"] for entry in report["rounds"][:4]] == [1, 2, 3, 4]
        assert report["verdict"]["status"] == "passed"


def test_time_to_model_is_that_of_the_first_accurate_round_once_saved(run_directory, tmp_path):
    report = build_report(run_directory, tmp_path, run_directory / "state", "--time-to-model")
    accurate = report["time_to_model"]["rounds"][-1]
    timing = report["rounds"][accurate["round"] - 1]
    assert accurate["fleet_ratio"] <= 1.03
    expected_seconds = max(timing["elapsed_seconds"], timing["saved_seconds"])
    assert report["time_to_model"]["seconds"] == expected_seconds


def test_models_of_other_loads_do_not_reach_the_time_to_model(run_directory, tmp_path):
    other_fleet = generate_fleet(tmp_path / "fleet", 60, scenario="regional")
    result = run_command("report", other_fleet.path, run_directory / "state", "--time-to-model")
    assert result.stdout.splitlines()[-1] == "Time to model: not reached"


def test_labels_stay_text_in_the_page(run_directory, tmp_path):
    build_report(run_directory, tmp_path, run_directory / "state", "--html", tmp_path / "a.html")
    page = (tmp_path / "a.html").read_text()
    assert "&lt;b&gt;$a &amp; b$&lt;/b&gt; (100%)" in page
    assert LABEL not in page


def test_rounds_complete_without_the_history_of_a_lost_node(run_directory, tmp_path):
    nodes = sorted((run_directory / "state").glob("node-*"))
    nodes.sort(key=lambda node: (node / "history.jsonl").read_text().count('"decide"'))
    report = build_report(run_directory, tmp_path, *nodes[1:])
    assert report["rounds"][3]["connected_count"] == 40
    assert "20 devices of the roster have no history" in report["verdict"]["notes"]


def test_missing_and_mismatched_inputs_are_explained(run_directory, tmp_path):
    fleet_path, state = run_directory / "fleet", run_directory / "state"
    with pytest.raises(InputError, match="found no history"):
        run_command("report", fleet_path, tmp_path)
    shutil.copy(state / "node-0/history.jsonl", tmp_path)
    with pytest.raises(InputError, match=r"node\.toml"):
        run_command("report", fleet_path, tmp_path)
    with pytest.raises(InputError, match="devices that are not in"):
        run_command("report", generate_fleet(tmp_path / "other", 30, days=7).path, state)


@pytest.mark.parametrize(("history_node", "data_node"), [(1, 0), (0, 1)])
def test_collect_refuses_the_files_of_another_node(
    run_directory, tmp_path, history_node, data_node
):
    state, output_path = run_directory / "state", tmp_path / "node-0.xz"
    options = ["--history", state / f"node-{history_node}/history.jsonl", "--output", output_path]
    options += ["--data-dir", state / f"node-{data_node}/data"]
    with pytest.raises(InputError, match="node-1, but CONFIG is that of node-0"):
        run_command("collect", state / "node-0/node.toml", *options)
    assert not output_path.exists()


@pytest.mark.parametrize("option", ["--data-dir", "--history"])
def test_collect_refuses_the_files_of_another_fleet(run_directory, tmp_path, option):
    run_command("init", run_directory / "fleet", "--state", tmp_path / "state", "--nodes", 3)
    own, other = tmp_path / "state/node-0", run_directory / "state/node-0"
    options = ["--history", other / "history.jsonl", "--output", tmp_path / "node-0.xz"]
    options += ["--data-dir", (other if option == "--data-dir" else own) / "data"]
    with pytest.raises(InputError, match=f"{option} .* belongs to fleet"):
        run_command("collect", own / "node.toml", *options)
