import json
import signal
import socket

import pyarrow.parquet
import pytest

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.settings import read_run_config
from meshfl.checker.files import read_history
from meshfl.checker.verify import verify_histories
from meshfl.errors import InputError
from meshfl.launcher.state import plan_state
from meshfl.node.addresses import parse_address
from meshfl.node.config import read_config, read_node_list
from meshfl.protocol.history import Stop
from meshfl.readings.fleet import open_fleet
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import run_command
from tests.support.running_fleet import wait_for_new_version
from tests.support.waiting import wait_until


@pytest.fixture
def state(tmp_path):
    return tmp_path / "state with spaces"


@pytest.fixture
def start_up(start_command, uniform_fleet, state):
    return lambda *options: start_command("up", uniform_fleet, "--state", state, *options)


def test_ctrl_c_stops_all_nodes_cleanly_and_a_second_up_resumes(tmp_path, state, start_up):
    up = start_up("--round-interval", 0.3, "--report", "first.json")
    up.wait_for_output("round 3 served")
    assert "in use by another process" in start_up().wait_for_exit(2)
    up.signal_group(signal.SIGINT)
    assert "Traceback" not in up.wait_for_exit()
    assert not up.has_processes()
    last_events = [list(read_history(path))[-1].event for path in state.glob("*/history.jsonl")]
    assert last_events == [Stop()] * 3

    [before] = json.loads((tmp_path / "first.json").read_text())["clusters"]
    start_up("--rounds", before["round"] + 3, "--report", "second.json").wait_for_exit()
    report = json.loads((tmp_path / "second.json").read_text())
    assert report["clusters"][0]["cluster_id"] == before["cluster_id"]
    assert report["rounds"][0]["round"] >= before["round"]
    assert verify_histories([state]).passed


def test_signal_that_interrupts_the_handler_of_another_still_stops_the_run(start_up):
    up = start_up()
    up.wait_for_output("clusters and their members")
    for _ in range(20_000):
        up.process.send_signal(signal.SIGTERM)
    wait_until(lambda: up.process.poll() is not None)


def test_nodes_outlive_a_killed_launcher_until_the_next_up(state, start_up):
    killed = start_up("--round-interval", 0.3)
    killed.wait_for_output("round 1 served")
    killed.process.kill()
    killed.wait_for_exit(-signal.SIGKILL)
    wait_for_new_version(connect_fleet(state).nodes)

    up = start_up()
    up.wait_for_output("served")
    up.process.terminate()
    assert "restarting 3 nodes" in up.wait_for_exit()
    assert not up.has_processes()
    assert verify_histories([state]).passed


def test_up_does_not_suggest_restarting_a_revoked_node(state, start_up):
    up = start_up()
    up.wait_for_output("round 3 served")
    device_id = connect_fleet(state).nodes[0].list_devices()[0].device_id
    result = run_command("device", "replace", device_id, "--whole-node", "--state", state)
    assert result.exit_code == 0
    up.wait_for_output("exit code 5")
    assert "to restart it" not in up.read_output()


def test_defaults_of_an_evaluation_run_end_with_it(uniform_fleet, state, start_up):
    start_up("--rounds", 2, "--report", "report.json").wait_for_exit()
    config_path = read_node_list(state)[0].config
    stored = read_config(config_path).settings
    assert (stored.train_fraction, stored.round_interval_seconds) == (1, 10)

    up, fleet = start_up(), open_fleet(uniform_fleet)
    node = connect_fleet(state).nodes[0]
    origin = node.get_forecast(wait_until(node.list_devices)[0].device_id).origin
    assert origin.timestamp() == (fleet.first_step + fleet.step_count - 1) * fleet.step_seconds
    assert read_run_config(config_path).settings == stored
    up.process.terminate()
    up.wait_for_exit()
    with pytest.raises(InputError, match=r"train_fraction=1.0 \(requested: 0.8\)"):
        run_command("up", uniform_fleet, "--state", state, "--train-fraction", 0.8)


def test_stored_settings_take_precedence_over_defaults_but_not_options(uniform_fleet, state):
    fleet = open_fleet(uniform_fleet)
    stored_values = {"train_fraction": 0.5, "round_interval_seconds": 0}
    plan_state(fleet, state, 3, stored_values).create_state()
    settings = plan_state(fleet, state, None, {}).settings
    assert (settings.train_fraction, settings.round_interval_seconds) == (0.5, 0)
    given_values = {"train_fraction": 1, "round_interval_seconds": 60}
    settings = plan_state(fleet, state, None, given_values).settings
    assert (settings.train_fraction, settings.round_interval_seconds) == (1, 60)


def test_replayed_readings_are_not_held_out(tmp_path, uniform_fleet, start_up):
    options = ["--rounds", 3, "--train-fraction", 0.9, "--replay", 5, "--round-interval", 1]
    start_up(*options, "--predictions", "predictions.parquet").wait_for_exit()
    origins = pyarrow.parquet.read_table(tmp_path / "predictions.parquet")["origin"].to_pylist()
    fleet = open_fleet(uniform_fleet)
    last_training_step = fleet.first_step + fleet.get_train_step_count(0.9) + 3 * 5 - 1
    assert min(origins).timestamp() >= last_training_step * fleet.step_seconds


def test_node_that_cannot_start_is_reported_with_its_cause(uniform_fleet, state, start_up):
    run_command("init", uniform_fleet, "--state", state, "--nodes", 3)
    address = read_node_list(state)[1].mesh_address
    with socket.create_server(tuple(parse_address(address))):
        up = start_up()
        message = up.wait_for_exit(2).splitlines()[-1]
    assert message.startswith("error: node-1 failed")
    assert f"cannot listen on {address}" in message
    assert not up.has_processes()


def test_rounds_that_no_device_can_train_end_with_the_reason(uniform_fleet, state, start_up):
    generate_fleet(uniform_fleet, 2, scenario="uniform")
    with pytest.raises(InputError, match="use a larger fleet"):
        run_command("up", uniform_fleet, "--state", state)
    generate_fleet(uniform_fleet, 6, days=1, scenario="uniform")
    assert "2 days of readings" in start_up("--rounds", 1).wait_for_exit(2)


def test_mesh_without_a_quorum_is_reported_before_any_node_starts(uniform_fleet, state):
    (uniform_fleet / "links.csv").write_text("source,target\nd0000000,d0000001\n")
    for arguments in (["up", "--state", state], ["simulate"]):
        with pytest.raises(InputError, match=r"2 of 60 devices.*such as 'd0000002'"):
            run_command(*arguments, uniform_fleet, "--rounds", 1)
    assert not state.exists()
    result = run_command("init", uniform_fleet, "--state", state, "--nodes", 1)
    assert result.exit_code == 0
    assert "warning: 58 of 60 devices are on islands that are too small" in result.output


def test_errors_that_nodes_log_are_shown(uniform_fleet, start_up):
    (uniform_fleet / "readings").mkdir()
    (uniform_fleet / "readings/d0000000.csv").write_text("timestamp,load_kw\nnoon,1\n")
    start_up().wait_for_output(": ignoring a reading file: ")


def test_the_first_node_count_still_resumes_after_an_enrollment(uniform_fleet, state):
    run_command("init", uniform_fleet, "--state", state, "--nodes", 3)
    options = "--address", "127.0.0.1:1", "--neighbors", "d0000001"
    run_command("device", "enroll", "new", *options, "--state", state)
    assert plan_state(open_fleet(uniform_fleet), state, 3, {}).node_count == 4
    with pytest.raises(InputError, match="requested: 5"):
        plan_state(open_fleet(uniform_fleet), state, 5, {})


def test_options_that_conflict_with_the_state_are_refused(tmp_path, uniform_fleet, state):
    run_command("init", uniform_fleet, "--state", state, "--nodes", 3)
    with pytest.raises(InputError, match=r"horizon=4 \(requested: 8\), nodes=3 \(requested: 4\)"):
        run_command("up", uniform_fleet, "--state", state, "--nodes", 4, "--horizon", 8)
    other_fleet = generate_fleet(tmp_path / "other", 60, days=7)
    with pytest.raises(InputError, match="was created for the fleet"):
        run_command("up", other_fleet.path, "--state", state)
    generate_fleet(uniform_fleet, 70, days=7)
    with pytest.raises(InputError, match="have changed since"):
        run_command("up", uniform_fleet, "--state", state)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ("--train-fraction 0", "train_fraction"),
        ("--train-fraction 1 --predictions p.parquet", "held-out range"),
        ("--train-fraction 0.9999 --report r.json", "held out"),
        ("--train-fraction 1 --replay 4", "--replay needs"),
        ("--round-interval inf", "finite"),
        ("--set colour=red", "gossip_steps"),
        ("--model nonsense", "unknown"),
        ("--nodes 61", "between 1 and 60"),
        ("--faults absent.toml", "fault schedule"),
        ("--report .", "is a directory"),
    ],
)
def test_invalid_options_are_refused_before_any_state_is_written(
    tmp_path, monkeypatch, uniform_fleet, state, options, expected_message
):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match=expected_message):
        run_command("up", uniform_fleet, "--state", state, *options.split())
    assert not state.exists()
