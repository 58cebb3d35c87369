"""`up`, `collect` and `report` after changes of the roster, the settings and the chains."""

import json
import shutil

import pyarrow.parquet
import pytest
from msgspec.structs import replace

from meshfl.admin.discovery import connect_fleet
from meshfl.cli.status_command import print_clusters
from meshfl.client.results import read_results
from meshfl.client.status import build_status
from meshfl.launcher.collected_run import load_run
from meshfl.node.config import read_node_list
from meshfl.node.history_file import get_history_path
from meshfl.readings.fleet import open_fleet
from tests.support.commands import revoke_devices, run_command
from tests.support.running_fleet import wait_for_new_version
from tests.support.waiting import wait_until

OUTPUT_OPTIONS = "--report", "report.json", "--html", "report.html", "--predictions", "rows.parquet"


@pytest.fixture
def start_up(start_command, uniform_fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    arguments = "up", uniform_fleet, "--state", "state", "--round-interval", 0.3, *OUTPUT_OPTIONS
    return lambda *options: start_command(*arguments, "--train-fraction", 0.98, *options)


def read_outputs(directory):
    report = json.loads((directory / "report.json").read_text())
    return report, pyarrow.parquet.read_table(directory / "rows.parquet").to_pydict()


def test_revoked_node_is_no_failure_and_its_devices_do_not_count(tmp_path, uniform_fleet, start_up):
    up, state = start_up("--nodes", 4), tmp_path / "state"
    up.wait_for_output("round 3 served")
    *remaining, revoked = connect_fleet(state).nodes
    revoke_devices(state, [device.device_id for device in revoked.list_devices()])
    wait_until(lambda: remaining[0].get_fleet().roster_size == 45)
    wait_for_new_version(remaining)
    up.wait_for_output("exit code 5")
    up.process.terminate()
    up.wait_for_exit()
    report, predictions = read_outputs(tmp_path)
    assert report["device_count"] == len(set(predictions["device_id"])) == 45
    assert len(load_run(open_fleet(uniform_fleet), [state]).observer.find_member_rows()) == 45

    start_up("--rounds", report["clusters"][0]["round"] + 2).wait_for_exit()
    report, _ = read_outputs(tmp_path)
    assert (report["device_count"], report["never_served_count"]) == (45, 0)


def test_rounds_and_evaluation_follow_a_new_horizon(tmp_path, uniform_fleet, start_up):
    up = start_up()
    up.wait_for_output("round 5 served")
    assert run_command("fleet", "set", "horizon=8", "--state", "state").exit_code == 0
    wait_until(lambda: up.read_output().count("round 2 served") == 2)
    up.process.terminate()
    up.wait_for_exit()
    expected, predictions = read_outputs(tmp_path)
    assert len(predictions["served_kw"][0]) == 8

    shutil.move("state/changed-settings.json", tmp_path)
    for node in (tmp_path / "state").glob("node-*"):
        archive_path = tmp_path / f"results/{node.name}.xz"
        options = "--history", node / "history.jsonl", "--output", archive_path
        run_command("collect", node / "node.toml", *options)
        assert read_results(archive_path).settings.horizon == 8
    for source in ("results", "state"):
        assert (
            run_command("report", uniform_fleet, source, "--report", "report.json").exit_code == 0
        )
        assert read_outputs(tmp_path)[0]["error"] == expected["error"]


def test_report_counts_the_rounds_after_a_recovery(tmp_path, uniform_fleet, start_up):
    start_up("--rounds", 6).wait_for_exit()
    assert run_command("recover", "--state", "state").exit_code == 0
    start_up("--rounds", 3).wait_for_exit()
    assert run_command("report", uniform_fleet, "state", *OUTPUT_OPTIONS).exit_code == 0
    rounds = [entry["round"] for entry in read_outputs(tmp_path)[0]["rounds"]]
    assert [rounds.count(number) for number in (1, 2, 3)] == [2, 2, 2]


def test_status_omits_a_cluster_without_members(tmp_path, start_up, capsys):
    start_up().wait_for_output("round 2 served")
    client = connect_fleet(tmp_path / "state")
    fleet = client.get_fleet()
    [cluster] = fleet.clusters
    fleet = replace(fleet, clusters=[cluster, replace(cluster, cluster_id="empty", member_count=0)])
    print_clusters(build_status(client.get_summaries(), fleet), fleet)
    output = capsys.readouterr().out
    assert f"\n{cluster.cluster_id} " in output and "\nempty " not in output


def test_status_counts_a_duplicate_that_the_health_lacks(tmp_path, start_up):
    start_up().wait_for_output("round 2 served")
    client = connect_fleet(tmp_path / "state")
    wait_until(lambda: client.get_fleet().health)
    fleet, summaries = client.get_fleet(), dict(client.get_summaries())
    assert build_status(summaries, fleet).regions[0].health.fork_count == 0
    node, summary = next(iter(summaries.items()))
    group = replace(summary.groups[0], reason="duplicate: this node runs twice")
    summaries[node] = replace(summary, groups=[group])
    assert build_status(summaries, fleet).regions[0].health.fork_count == 1


def test_rounds_end_after_the_replacement_of_half_the_nodes(tmp_path, start_up, start_command):
    up, state = start_up("--nodes", 4, "--rounds", 40), tmp_path / "state"
    up.wait_for_output("round 2/40 served")
    run_command("fleet", "freeze", "--state", state)
    for index, client in enumerate(connect_fleet(state).nodes[:2]):
        device_id = client.list_devices()[0].device_id
        run_command("device", "replace", device_id, "--whole-node", "--state", state)
        up.wait_for_output(f"{client.name} failed with exit code 5")
        assert "error:" not in up.read_output()
        start_command("node", read_node_list(state)[index].config)
        wait_until(lambda client=client: client.list_devices()[0].serving)
    run_command("fleet", "resume", "--state", state)
    up.wait_for_exit()
    report, predictions = read_outputs(tmp_path)
    assert report["device_count"] == len(set(predictions["device_id"])) == 60
    assert run_command("verify", state).exit_code == 0


def wait_for_further_rounds(up):
    round_count = up.read_output().count(" served")
    wait_until(lambda: up.read_output().count(" served") >= round_count + 8)


def test_up_follows_a_fleet_whose_nodes_were_all_replaced(tmp_path, start_up, start_command):
    up, state, successors = start_up("--nodes", 3), tmp_path / "state", []
    up.wait_for_output("round 2 served")
    for index, client in enumerate(connect_fleet(state).nodes):
        device_id = client.list_devices()[0].device_id
        run_command("device", "replace", device_id, "--whole-node", "--state", state)
        up.wait_for_output(f"{client.name} failed with exit code 5")
        successors.append(start_command("node", read_node_list(state)[index].config))
        wait_until(lambda client=client: all(device.serving for device in client.list_devices()))
    wait_for_further_rounds(up)
    successors[2].process.kill()
    up.wait_for_output("node-2, which was started by hand, has ended")
    wait_for_further_rounds(up)
    up.process.terminate()
    up.wait_for_exit()
    assert len(set(read_outputs(tmp_path)[1]["device_id"])) == 60

    history_path = get_history_path(config_path := read_node_list(state)[2].config)
    history = history_path.read_bytes()
    start_command("node", config_path).wait_for_output("hosts 20 devices")
    assert history_path.read_bytes() == history
