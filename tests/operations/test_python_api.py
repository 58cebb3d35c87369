import runpy
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import numpy as np
import pytest
from typer.main import get_command

from meshfl import api, runs
from meshfl.api import InputError, generate_fleet, read_report, simulate_fleet
from meshfl.cli.main import build_application
from meshfl.node.config import read_config
from tests.support.commands import run_command
from tests.support.running_fleet import post_next_reading


def test_simulate_fleet_equals_the_command(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 40, days=10, scenario="uniform")
    report = simulate_fleet(str(fleet.path), rounds=2, seed=5, horizon=2)
    options = "--rounds", 2, "--seed", 5, "--horizon", 2, "--report", tmp_path / "report.json"
    assert run_command("simulate", fleet.path, *options).exit_code == 0
    assert report == read_report(tmp_path / "report.json")
    assert report.device_count == 40
    assert report.error.global_model > 0


def test_simulation_example_beats_persistence():
    report = runpy.run_path(Path(__file__).parents[2] / "examples/simulate_fleet.py")["report"]
    assert report.error.served < report.error.persistence


def test_other_number_types_are_accepted(create_fleet, uniform_fleet):
    assert simulate_fleet(uniform_fleet, rounds=1, churn_per_hour=np.float64(0.01)).rounds
    fleet = create_fleet(3, 1)
    fleet.start_all()
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    timestamp = post_next_reading(client, device_id, Decimal("1.5"))
    assert client.get_forecast(device_id).origin == timestamp


def test_an_argument_that_is_not_utf8_is_an_error(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_all()
    command = [sys.executable, "-m", "meshfl", "forecast", b"Z\xfcrich", "--state", fleet.state]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 2 and "is not valid utf-8" in result.stderr


def test_invalid_input_names_the_cause(tmp_path):
    with pytest.raises(InputError, match="rounds=0"):
        simulate_fleet(tmp_path, rounds=0)
    (tmp_path / "report.json").write_text("{}")
    with pytest.raises(InputError, match="device_count"):
        read_report(tmp_path / "report.json")
    with pytest.raises(TypeError, match="horizons"):
        simulate_fleet(tmp_path, horizons=2)
    with pytest.raises(InputError, match="unknown fleet setting 'colour'"):
        simulate_fleet(tmp_path, settings={"colour": "red"})


@pytest.mark.parametrize(
    ("command", "function_name"),
    [("init", "init_fleet"), ("up", "run_fleet"), ("simulate", "simulate_fleet")],
)
def test_each_option_of_a_command_is_passed_to_its_function(monkeypatch, command, function_name):
    calls = []

    def record_call(*arguments, verbose, evaluate=False, **keywords):
        calls.append(len(arguments) + len(keywords))
        raise InputError("recorded")

    assert getattr(api, function_name).__wrapped__ is getattr(runs, function_name)
    for module in (api, runs):
        monkeypatch.setattr(module, function_name, record_call)
    with pytest.raises(InputError, match="recorded"):
        run_command(command, "fleet", *(() if command == "simulate" else ("--state", "state")))
    assert calls == [len(get_command(build_application((command,))).commands[command].params)]


def test_provisioned_fleet_runs_on_real_nodes_without_output(uniform_fleet, tmp_path, capfd):
    settings = {"train_fraction": 0.8, "settings": {"exchange_interval_rounds": 0}}
    entries = api.init_fleet(uniform_fleet, tmp_path / "state", node_count=3, **settings)
    assert read_config(entries[0].config).settings.exchange_interval_rounds == 0
    report = api.run_fleet(uniform_fleet, tmp_path / "state", rounds=2, round_interval_seconds=0)
    assert report.error.served < report.error.persistence
    assert capfd.readouterr() == ("", "")
