"""Stored fits save the computation after a restart, and never change a forecast."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest

from meshfl.learning import fits, forecaster
from meshfl.learning.workload import ForecastWorkload
from meshfl.node.storage.fit_cache import FITS_FILE, FitCache
from meshfl.protocol.settings import FleetSettings
from tests.learning.support import START_SECONDS, create_buffer, generate_loads, train_model
from tests.support.waiting import wait_until

DEVICES = range(3)
LOADS = generate_loads(len(DEVICES))


@pytest.fixture
def run_node(tmp_path, monkeypatch):
    """Return a function that starts a workload on the cache, and returns the fits it computed."""
    monkeypatch.setattr("meshfl.node.storage.fit_cache.ROWS_PER_READ", 2)
    monkeypatch.setattr(forecaster, "fit_band", fit_band := Mock(wraps=forecaster.fit_band))

    def run_workload(posted_loads=(), round_count=1, time_zone="UTC", **options):
        settings = FleetSettings(fleet_id="test", time_zone=time_zone, **options)
        buffer, cache = create_buffer(LOADS, time_zone=time_zone), FitCache(tmp_path / "cache")
        for load_kw in posted_loads:
            buffer.add_readings(0, [START_SECONDS + 900 * 500], [load_kw])
        uncached = ForecastWorkload(settings, buffer)
        model = train_model(uncached, DEVICES, round_count)
        expected = uncached.compute_forecasts(DEVICES, model)
        fit_band.reset_mock()
        workload = ForecastWorkload(settings, buffer, cache)
        assert workload.compute_forecasts(DEVICES, model) == expected
        asyncio.run(cache.flush_fits())
        return fit_band.call_count

    return run_workload


@pytest.mark.parametrize(
    ("before", "after", "expected_fit_count"),
    [
        ({}, {}, 0),
        ({}, {"round_count": 2, "round_interval_seconds": 5}, 0),
        ({"horizon": 192}, {"horizon": 192}, 0),
        ({}, {"posted_loads": [70]}, 1),
        ({"posted_loads": [70]}, {"posted_loads": [70, np.nan]}, 1),
        ({}, {"horizon": 8}, 3),
        ({}, {"holidays": "DE"}, 3),
        ({}, {"time_zone": "Europe/Berlin"}, 3),
        ({}, {"model": "mlp"}, 3),
        ({"model": "mlp"}, {"model": "mlp", "round_count": 2}, 3),
    ],
)
def test_a_restart_recomputes_only_fits_with_changed_inputs(
    run_node, before, after, expected_fit_count
):
    assert run_node(**before) == len(DEVICES)
    assert run_node(**after) == expected_fit_count


def test_changed_code_invalidates_all_fits(run_node, monkeypatch):
    run_node()
    monkeypatch.setattr(fits, "hash_code", lambda: b"another release")
    assert run_node() == len(DEVICES)


def test_a_corrupt_cache_is_replaced(run_node, tmp_path):
    run_node()
    path = tmp_path / "cache" / FITS_FILE
    content, fit_counts = path.read_bytes(), []
    corruptions = [content[:5000]]
    for offset in range(0, len(content), 1021):
        corruptions.append(content[:offset] + b"\x55" * 64 + content[offset + 64 :])
    for corruption in corruptions:
        path.write_bytes(corruption)
        fit_counts.append(run_node())
    assert fit_counts[:2] == [len(DEVICES)] * 2
    assert run_node() == 0


def test_an_unwritable_cache_only_costs_the_fits(run_node, tmp_path):
    (tmp_path / "cache").touch()
    assert [run_node(), run_node()] == [len(DEVICES)] * 2


def test_a_stopping_node_stores_its_fits_in_a_private_directory(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_node(0)
    assert len(wait_until(fleet.get_client(0).list_forecasts)) == 3
    fleet.stop_node(0)
    cache_directory = fleet.get_directory(0) / "data" / "cache"
    assert all(map(FitCache(cache_directory).take_fit, DEVICES))
    assert cache_directory.stat().st_mode & 0o077 == 0
