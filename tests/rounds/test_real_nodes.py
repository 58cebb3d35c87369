"""Restoration, validation and error reports on node processes, observed over HTTP."""

import shutil
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
import safetensors.numpy

from meshfl.client.node import NodeClient
from meshfl.errors import InputError
from tests.rounds.faulty_models import FAILURE_PATH_VARIABLE
from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until


def list_saved_versions(fleet):
    clients = map(fleet.get_client, fleet.processes)
    return {
        (saved.round, client.get_model(saved.model_hash))
        for client in clients
        for saved in client.list_versions()
    }


@pytest.fixture
def create_custom_fleet(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")

    def create_fleet(class_name):
        options = "--model", f"tests.rounds.faulty_models:{class_name}"
        return closing(ProcessFleet(tmp_path, 30, 2, init_options=options))

    return create_fleet


@pytest.mark.parametrize(("device_count", "transport"), [(30, "stream"), (5, "dtls")])
def test_no_version_is_lost_when_each_disk_is_replaced_after_the_last_is_ready(
    tmp_path, device_count, transport
):
    with closing(ProcessFleet(tmp_path, device_count, 5, transport=transport)) as fleet:
        fleet.start_all()
        wait_until(lambda: len(list_saved_versions(fleet)) >= 5)
        versions = list_saved_versions(fleet)
        for node in range(5):
            fleet.stop_node(node)
            shutil.rmtree(fleet.get_directory(node) / "data")
            fleet.start_node(node)
            wait_until(fleet.get_client(node).is_ready)
        assert list_saved_versions(fleet) >= versions
        fleet.check_histories()


def test_status_names_an_error_in_the_solve_until_it_ends(
    create_custom_fleet, tmp_path, monkeypatch
):
    monkeypatch.setenv(FAILURE_PATH_VARIABLE, str(tmp_path / "failure"))
    with create_custom_fleet("FailingSolveModel") as fleet:
        fleet.start_all()
        (tmp_path / "failure").touch()
        for client in map(fleet.get_client, range(2)):
            wait_until(lambda c=client: {device.state for device in c.list_devices()} == {"paused"})
            assert "the model raised ValueError" in client.list_devices()[0].reason
        (tmp_path / "failure").unlink()
        fleet.wait_for_new_version(0, 1)


def test_a_model_that_worsens_every_round_stays_near_its_first_version(create_custom_fleet):
    with create_custom_fleet("WorseningModel") as fleet:
        fleet.start_all()
        wait_until(lambda: len(list_saved_versions(fleet)) >= 6)
        models = [model for _, model in sorted(list_saved_versions(fleet))]
    offsets = [safetensors.numpy.load(model)["offset"][0] for model in models]
    assert max(offsets) < 1.04 * offsets[0]


def test_a_model_that_ends_its_process_is_refused_and_stops_no_node(create_custom_fleet):
    with create_custom_fleet("PositiveLoadModel") as fleet:
        fleet.start_all()
        setting = "model=tests.rounds.faulty_models:CrashingModel"
        with pytest.raises(InputError, match="with exit status 3"):
            run_command("fleet", "set", setting, "--state", fleet.state, "--wait", 120)
        fleet.wait_for_new_version(0, 1)
        fleet.check_histories()


@pytest.fixture
def hang_model(tmp_path, monkeypatch):
    """Return a context manager for a node whose model waits in a call, and the failure file."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")
    monkeypatch.setenv(FAILURE_PATH_VARIABLE, str(path := tmp_path / "failure"))

    @contextmanager
    def start_fleet(class_name):
        options = "--model", f"tests.rounds.faulty_models:{class_name}"
        with closing(ProcessFleet(tmp_path, 5, 1, init_options=options)) as fleet:
            fleet.start_all()
            path.touch()
            wait_until(path.read_text)
            yield fleet, path

    return start_fleet


def test_a_node_responds_during_a_long_solve(hang_model):
    with hang_model("SlowSolveModel") as (fleet, path):
        NodeClient(fleet.get_entry(0).api_url, timeout_seconds=3).send_request("GET", "/healthz")
        assert len(fleet.get_client(0).list_forecasts()) == 5
        path.unlink()
        fleet.wait_for_new_version(0)
        fleet.check_histories()


def test_a_node_forecasts_locally_while_its_model_hangs_in_a_forecast(
    create_custom_fleet, tmp_path, monkeypatch
):
    monkeypatch.setenv(FAILURE_PATH_VARIABLE, str(path := tmp_path / "failure"))
    with create_custom_fleet("SlowForecastModel") as fleet:
        fleet.start_all()
        client = fleet.get_client(0)
        path.touch()
        assert {forecast.source for forecast in client.list_forecasts()} == {"local"}
        assert client.get_forecast(fleet.get_device_id(0)).source == "local"
        fleet.wait_for_new_version(0, 1)
        path.unlink()
        wait_until(lambda: "cluster" in {forecast.source for forecast in client.list_forecasts()})


def test_a_node_responds_during_a_long_update(hang_model):
    with hang_model("SlowModel") as (fleet, path):
        NodeClient(fleet.get_entry(0).api_url, timeout_seconds=3).send_request("GET", "/healthz")
        assert len(fleet.get_client(0).list_forecasts()) == 5
        path.unlink()
        fleet.wait_for_new_version(0)
        path.touch()
        wait_until(path.read_text)
        fleet.stop_node(0)
