"""A listing whose batch waits at the request gate, on a node without a host."""

import asyncio
import json
from pathlib import Path
from types import SimpleNamespace

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from meshfl.node.device_status import STOPPED_STATUS
from meshfl.node.http import forecasts
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from tests.learning.support import create_buffer, generate_loads
from tests.node.workloads import create_workload


def create_application(forecasting, turns):
    node = SimpleNamespace(
        config=SimpleNamespace(settings=FleetSettings(fleet_id="test")),
        host=SimpleNamespace(
            specs={i: DeviceSpec(i, str(i), (), i) for i in range(5)},
        ),
        driver=SimpleNamespace(request_gate=SimpleNamespace(wait_for_listing_turn=turns.acquire)),
        credentials=SimpleNamespace(directory=Path("absent")),
        forecasting=forecasting,
        get_status=lambda _: STOPPED_STATUS,
    )
    application = web.Application()
    application.add_routes(forecasts.ForecastHandlers(node).build_routes())
    return application


def test_a_waiting_listing_sends_whitespace_and_an_abandoned_one_blocks_no_other(monkeypatch):
    monkeypatch.setattr(forecasts, "KEEPALIVE_SECONDS", 0.001)
    workload = create_workload(create_buffer(generate_loads(5)))
    forecasting = SimpleNamespace(workload=workload)

    async def list_forecasts():
        # The first listing gets one turn, in which it groups the devices.
        turns = asyncio.Semaphore(1)
        async with TestClient(TestServer(create_application(forecasting, turns))) as client:
            responses = [await client.get("/v1/forecasts") for _ in range(2)]
            assert await responses[0].content.readexactly(3) == b"[  "
            responses[0].close()
            for _ in range(1000):
                turns.release()
            return json.loads(await responses[1].read())

    listed = [forecast["load_kw"] for forecast in asyncio.run(list_forecasts())]
    assert listed == [forecast.load_kw for forecast in workload.compute_forecasts(range(5), None)]


def test_a_listing_keeps_the_workload_of_its_models(monkeypatch):
    monkeypatch.setattr(forecasts, "KEEPALIVE_SECONDS", 0.001)
    buffer = create_buffer(generate_loads(5))
    forecasting = SimpleNamespace(workload=create_workload(buffer))

    async def list_forecasts():
        turns = asyncio.Semaphore(1)
        async with TestClient(TestServer(create_application(forecasting, turns))) as client:
            response = await client.get("/v1/forecasts")
            start = await response.content.readexactly(2)
            forecasting.workload = create_workload(buffer, horizon=8)
            for _ in range(1000):
                turns.release()
            return json.loads(start + await response.content.read())

    assert [len(forecast["load_kw"]) for forecast in asyncio.run(list_forecasts())] == [4] * 5
