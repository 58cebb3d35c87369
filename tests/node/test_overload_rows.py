"""The rows of `/v1/overloads`, on a node without a host."""

import asyncio
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from aiohttp.test_utils import TestClient, TestServer

from meshfl.client.overloads import fetch_overloads, merge_overloads
from meshfl.client.schema import NodeOverloads, Overload
from meshfl.node.ratings import RatingsFile
from tests.learning.support import create_buffer
from tests.node.test_forecast_listing import create_application
from tests.node.workloads import create_workload

HOURS = np.arange(28 * 96) / 4 % 24


def list_overloads(monkeypatch, histories):
    """Each device has a rating of 100 kW, and its forecast starts at midnight."""
    ratings_kw = {str(index): 100.0 for index in range(len(histories))}
    monkeypatch.setattr(RatingsFile, "load_ratings", lambda _: ratings_kw)
    loads = histories * np.random.default_rng(0).normal(1, 0.02, np.shape(histories))
    # A marker has no noise.
    loads[:, -1] = np.array(histories)[:, -1]
    forecasting = SimpleNamespace(workload=create_workload(create_buffer(loads), horizon=96))

    async def get_body():
        application = create_application(forecasting, asyncio.Semaphore(10_000))
        async with TestClient(TestServer(application)) as client:
            return await (await client.get("/v1/overloads")).read()

    part = msgspec.json.decode(asyncio.run(get_body()), type=NodeOverloads)
    return merge_overloads([part], None).overloads


def test_an_export_overload_has_its_own_peak_and_rank(monkeypatch):
    daylight = np.maximum(-np.cos(np.pi * HOURS / 12), 0)
    first, second = list_overloads(monkeypatch, [20 + 100 * daylight, 20 - 220 * daylight])
    assert (first.device_id, first.direction, second.direction) == ("1", "export", "import")
    assert -220 < first.peak_upper_kw < first.peak_kw < -190
    assert 115 < second.peak_kw < second.peak_upper_kw < 135
    assert first.onset.hour == 8 and first.timestamp.hour in (11, 12)


def test_an_overload_under_way_has_its_onset_at_the_first_step(monkeypatch):
    loads = np.select([(HOURS < 1) | (HOURS >= 23), HOURS // 1 == 19], [125, 140], 50)
    (row,) = list_overloads(monkeypatch, [loads])
    assert row.onset == row.origin + timedelta(minutes=15)
    assert row.timestamp.hour == 19


@pytest.mark.parametrize(("newest_kw", "direction"), [(165, "import"), (-165, "export")])
def test_an_overload_beyond_the_bound_is_listed_as_under_way(monkeypatch, newest_kw, direction):
    usual = np.sign(newest_kw) * np.where(HOURS // 1 == 19, 40.0, 20)
    histories = [np.append(usual[:-1], kw) for kw in (newest_kw, newest_kw / 2, 65535)]
    (row,) = list_overloads(monkeypatch, histories)
    assert (row.device_id, row.direction) == ("0", direction)
    assert abs(row.peak_upper_kw) < 2 * 40
    assert row.onset == row.origin + timedelta(minutes=15)


def test_an_export_overload_of_release_0_5_0_has_its_own_peak_and_rank():
    time = datetime(2025, 6, 1, tzinfo=UTC)
    rows = [
        Overload("import", 1.0, 100, 115, 120, "import", time, time, False, None),
        Overload("export", 1.0, 100, 20, 25, "export", time, time, False, None),
    ]
    counts = {"horizon_seconds": 900, "rated_count": 2, "assessed_count": 2, "stale_count": 0}
    node = SimpleNamespace(
        list_overloads=lambda _: NodeOverloads(overloads=rows, **counts),
        get_forecast={"export": SimpleNamespace(median_kw=[20, -200], lower_kw=[15, -210])}.get,
    )
    first, second = merge_overloads([fetch_overloads(node, 0.5)], None).overloads
    assert (first.peak_kw, first.peak_upper_kw, second) == (-200, -210, rows[0])


@pytest.mark.parametrize("marker_kw", [-999, -300, 999, 999.9])
def test_a_newest_marker_is_no_overload(monkeypatch, marker_kw):
    usual = np.where(HOURS // 1 == 19, 40.0, 20)
    assert not list_overloads(monkeypatch, [np.append(usual[:-1], marker_kw)])
