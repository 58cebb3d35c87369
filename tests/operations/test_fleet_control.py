"""`meshfl fleet`, through one gateway of a fleet of real nodes."""

import sys

import pytest

from meshfl import api
from meshfl.admin import control
from meshfl.admin.recovery import recover_fleet
from meshfl.admin.settings import read_changed_settings
from meshfl.launcher.state import plan_state
from meshfl.node.config import read_config
from meshfl.protocol.policy import SETTING_LIMITS
from tests.support.commands import run_command
from tests.support.running_fleet import find_proposer
from tests.support.waiting import wait_until


@pytest.fixture(params=[(24, "stream"), (6, "dtls")], ids=["stream", "dtls"])
def fleet(create_fleet, request):
    device_count, transport = request.param
    fleet = create_fleet(device_count, 6, "uniform", transport)
    fleet.start_all()
    return fleet


def control_fleet(fleet, *arguments):
    gateway = next(n for n in fleet.processes if not fleet.get_client(n).get_summary().proposer_ids)
    url = fleet.get_entry(gateway).api_url
    result = run_command("fleet", *arguments, "--state", fleet.state, "--url", url, "--wait", 60)
    assert result.exit_code == 0 and "In effect" in result.output, result.output


def list_forecasts(fleet):
    return [f for node in fleet.processes for f in fleet.get_client(node).list_forecasts()]


def wait_for_forecasts(fleet, condition):
    wait_until(lambda: all(f.source == "cluster" and condition(f) for f in list_forecasts(fleet)))


def restart_proposer(fleet):
    clients = [fleet.get_client(node) for node in range(len(fleet.processes))]
    node = clients.index(find_proposer(clients))
    fleet.kill_nodes(node)
    fleet.start_node(node)


def test_a_new_horizon_and_model_reach_every_forecast_and_survive_restarts(fleet):
    control_fleet(fleet, "set", "horizon=6", "round_interval_seconds=0.6")
    wait_for_forecasts(fleet, lambda forecast: len(forecast.load_kw) == 6)
    fleet.kill_nodes(5)
    api.set_settings(fleet.state, {"model": "mlp"})
    fleet.kill_nodes(*range(5))
    fleet.start_all()
    wait_for_forecasts(fleet, lambda f: len(f.load_kw) == 6 and f.serving.cluster_id == "m2-1")
    assert fleet.get_client(5).get_summary().round_interval_seconds == 0.6
    assert "model=mlp" in run_command("status", "--state", fleet.state).output
    fleet.check_histories()


def test_a_frozen_cluster_keeps_a_restored_model_until_it_is_resumed(fleet):
    client = api.connect_fleet(fleet.state)
    first = wait_until(client.list_versions)[0]
    wait_for_forecasts(fleet, lambda forecast: forecast.serving.model_hash != first.model_hash)
    control_fleet(fleet, "freeze")
    [frozen] = client.get_fleet().clusters
    wait_until(lambda: client.get_fleet().epoch > frozen.version + 4)
    assert client.get_fleet().clusters[0].model_hash == frozen.model_hash and frozen.frozen

    control_fleet(fleet, "rollback", "--cluster", "c1", "--version", first.version)
    restart_proposer(fleet)
    wait_for_forecasts(
        fleet,
        lambda f: f.serving.model_hash == first.model_hash and f.serving.version > frozen.version,
    )
    wait_until(lambda: "frozen" in fleet.get_client(0).list_devices()[0].reason)
    # Epoch 1 holds the partition, and no version.
    with pytest.raises(api.MeshflError, match="no reachable device has saved version 1"):
        api.roll_back_cluster(fleet.state, "c1", 1)

    control_fleet(fleet, "resume", "--cluster", "c1")
    wait_for_forecasts(fleet, lambda forecast: forecast.serving.model_hash != first.model_hash)
    fleet.check_histories()


def test_changes_need_not_wait_for_the_next_round_and_invalid_ones_are_refused(create_fleet):
    fleet = create_fleet(12, 3)
    with pytest.raises(api.MeshflError, match="nothing was changed"):
        api.set_frozen(fleet.state, True)
    fleet.start_all()
    control_fleet(fleet, "set", *(f"{name}={limit}" for name, limit in SETTING_LIMITS.items()))
    control_fleet(fleet, "set", "round_interval_seconds=86400")
    control_fleet(fleet, "freeze", "--cluster", "c1")
    for arguments, message in {
        "set horizon=8": "resume",
        "set horizon=999": "48 hours",
        "set model=other": "unknown",
        "set round_interval_seconds=1e13": "at most",
        "set gossip_steps=101": "at most",
        "set seed=1": "signatures",
        "set horizon": "NAME=VALUE",
        "freeze --cluster c9": "its clusters are c1",
        "rollback --cluster c1 --version 99999999": "no version",
    }.items():
        with pytest.raises(api.InputError, match=message):
            run_command("fleet", *arguments.split(), "--state", fleet.state)
    assert api.set_frozen(fleet.state, False).applied_change_count == 4
    fleet.check_histories()


def test_a_model_that_the_nodes_cannot_import_is_refused_and_a_later_change_applies(
    create_fleet, tmp_path, monkeypatch
):
    (tmp_path / "operator_only.py").write_text("from meshfl.learning.mlp import MlpModel")
    monkeypatch.syspath_prepend(tmp_path)
    fleet = create_fleet(12, 3)
    fleet.start_all()
    cluster_ids = {cluster.cluster_id for cluster in fleet.get_client(0).get_fleet().clusters}
    with pytest.raises(api.InputError, match=r"12 of 12 devices .*No module named 'operator_only'"):
        control_fleet(fleet, "set", "model=operator_only:MlpModel")
    fleet.wait_for_new_version(0, 1, 2)
    wait_for_forecasts(fleet, lambda forecast: forecast.serving.cluster_id in cluster_ids)
    assert "Refused change: 12 of 12" in run_command("status", "--state", fleet.state).output
    # The refused model is no part of later changes, so the operator may remove it.
    monkeypatch.setitem(sys.modules, "operator_only", None)
    api.set_settings(fleet.state, {"gossip_steps": 1}, wait_seconds=0)
    assert read_changed_settings(fleet.state) == {"gossip_steps": 1}
    control_fleet(fleet, "set", "model=linear", "horizon=2")
    wait_for_forecasts(fleet, lambda forecast: len(forecast.load_kw) == 2)
    fleet.wait_for_new_version(0, 1, 2)
    node = fleet.get_client(0)
    wait_until(lambda: len(node.list_versions(newest_only=True)) == 2)
    newest = node.list_versions(newest_only=True)
    for limit, expected in {0: [], 1: newest[1:], 2: newest, 3: newest}.items():
        listed = node.list_versions(limit=limit, max_version=newest[1].version, newest_only=True)
        assert [saved.version for saved in listed] == [saved.version for saved in expected]
    fleet.check_histories()

    recover_fleet(fleet.state)
    fleet.start_all()
    wait_for_forecasts(fleet, lambda f: len(f.load_kw) == 2 and f.serving.cluster_id[0] == "g")
    [cluster] = node.get_fleet().clusters
    with pytest.raises(api.MeshflError, match="from before `meshfl recover`"):
        api.roll_back_cluster(fleet.state, cluster.cluster_id, newest[1].version)
    with pytest.raises(api.InputError, match="horizon=2"):
        api.run_fleet(fleet.directory / "fleet", fleet.state, horizon=4)


def test_up_resumes_after_a_refusal_that_the_command_did_not_wait_for(
    create_fleet, tmp_path, monkeypatch
):
    (tmp_path / "unawaited.py").write_text("from meshfl.learning.mlp import MlpModel")
    monkeypatch.syspath_prepend(tmp_path)
    fleet = create_fleet(12, 3)
    fleet.start_all()
    model = read_config(fleet.get_entry(0).config).settings.model
    monkeypatch.setattr(control, "_wait_for_directive", lambda *_: None)
    assert api.set_settings(fleet.state, {"model": "unawaited:MlpModel"}) is None
    wait_until(lambda: fleet.get_client(0).get_fleet().refusal)
    fleet.check_histories()
    plan = plan_state(
        api.open_fleet(fleet.directory / "fleet"), fleet.state, None, {"model": model}
    )
    assert plan.settings.model == model
