"""A request for a score that precedes a change of the horizon, on a node without a host."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from meshfl.host.accuracy import AccuracyPanel
from meshfl.node import accuracy
from meshfl.node.accuracy_history import AccuracyHistory
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.status import DeviceStatus
from tests.learning.support import create_buffer, generate_loads, train_model
from tests.node.workloads import create_workload


def request_score(monkeypatch, workload_horizon, has_own_cluster):
    """The fleet's horizon has changed to 8, and the device serves a model for a horizon of 4."""
    monkeypatch.setattr(accuracy, "MAX_TIME_SHARE", 1)
    buffer, panel = create_buffer(generate_loads(1)), AccuracyPanel()
    model = train_model(create_workload(buffer), [0])
    status = DeviceStatus("training", None, 1, "c", None, model)
    host = SimpleNamespace(
        specs={0: None},
        settings=FleetSettings(fleet_id="test", horizon=8),
        get_status=lambda _: replace(status, has_own_cluster=has_own_cluster),
        health=SimpleNamespace(accuracy_panel=panel, newest_report=None),
    )
    workload = create_workload(buffer, horizon=workload_horizon)
    forecasting = SimpleNamespace(
        workload=workload, buffer=buffer, accuracy_history=AccuracyHistory()
    )

    writer = SimpleNamespace(store=SimpleNamespace(scan_prefix=lambda _: []))

    async def run_monitor():
        panel.requests[0] = None
        task = asyncio.create_task(accuracy.AccuracyMonitor(host, forecasting, writer).run())
        while panel.requests and not task.done():
            await asyncio.sleep(0)
        assert not task.done(), task.exception()
        task.cancel()

    asyncio.run(run_monitor())
    return panel.scores.get(0)


# A node that lacks the fleet's new model keeps the workload of the former horizon.
@pytest.mark.parametrize("workload_horizon", [8, 4])
def test_a_model_of_the_former_horizon_is_not_scored(monkeypatch, caplog, workload_horizon):
    assert request_score(monkeypatch, workload_horizon, has_own_cluster=False) is None
    assert not caplog.records


def test_a_score_has_the_horizon_of_the_workload(monkeypatch):
    assert request_score(monkeypatch, 4, has_own_cluster=True) is not None
