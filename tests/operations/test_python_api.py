import runpy
from pathlib import Path

import pytest

from meshfl.api import InputError, generate_fleet, read_report, simulate_fleet
from tests.support.commands import run_command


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


def test_invalid_input_names_the_cause(tmp_path):
    with pytest.raises(InputError, match="rounds=0"):
        simulate_fleet(tmp_path, rounds=0)
    (tmp_path / "report.json").write_text("{}")
    with pytest.raises(InputError, match="device_count"):
        read_report(tmp_path / "report.json")
