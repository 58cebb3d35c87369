"""Exact values far above all other readings are gaps, and valid loads are not."""

import numpy as np
import pytest

from meshfl.learning.error_codes import remove_error_codes, remove_lone_spikes
from meshfl.learning.rounding import round_readings
from tests.learning.support import create_buffer, create_workload, generate_loads
from tests.learning.test_forecast_faults import forecast_histories
from tests.learning.test_scheduled_loads import generate_schedule

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize("codes", [(65535,), (-9999,), (65535, 32767), (3276.7,), (4095,)], ids=str)
@pytest.mark.parametrize("slots", [[1], [95], range(88, 104)], ids=str)
def test_a_daily_code_equals_a_gap_in_forecasts_signatures_and_updates(codes, slots):
    loads = generate_loads(1, 10).repeat(2, axis=0)
    is_faulty = np.isin(np.arange(960) % 96, np.array(slots) % 96)
    loads[0, is_faulty] = np.resize(codes, is_faulty.sum())
    loads[1, is_faulty] = np.nan
    # Both histories then have the same range, also with a code as the newest reading.
    loads[1, [0, -1]] = loads[0, [0, -1]]
    workload = create_workload(create_buffer(loads))
    for faulty, expected in (
        workload.compute_forecasts(range(2), None),
        workload.compute_signatures(range(2)),
        workload.compute_updates(range(2), None, 1),
    ):
        assert faulty == expected
    assert max(workload.compute_forecast(0, None).upper_kw) < 100


@pytest.mark.parametrize(
    ("base_kw", "peak_kw", "noise"), [(0.005, 250, 0), (0, 5000, 0), (2, 900, 0.02), (40, 1200, 0)]
)
def test_a_large_switched_load_is_no_code(base_kw, peak_kw, noise):
    loads = generate_schedule(range(7), [2, 3, 4], base_kw, peak_kw, noise=noise)[: 20 * 96 + 8]
    assert forecast_histories([loads], "local")[0, 1, 0] == pytest.approx(peak_kw, rel=0.2)


@pytest.mark.parametrize(
    ("peak_kw", "noise"),
    [(630, 0), (1000, 0.001), (-500, 0.001), (2500, 0), (3000, 0), (-5000, 0), (20_000, 0.001)],
)
def test_a_steady_load_on_a_timer_is_no_code_and_overloads_its_transformer(peak_kw, noise):
    slots = np.arange(20 * 96) % 96
    loads = np.where((slots >= 32) & (slots < 64), peak_kw, 2.0)[None]
    loads *= 1 + np.random.default_rng(0).normal(0, noise, loads.shape)
    forecast = create_workload(create_buffer(loads), horizon=96).compute_forecast(0, None)
    assert forecast.median_kw[48] == pytest.approx(peak_kw, rel=0.1)
    assert forecast.peak.compute_overload_probability(0.8 * abs(peak_kw)) > 0.9


def test_a_huge_new_load_is_followed_while_it_lasts_and_forecast_once_it_has_recurred():
    loads = generate_schedule(range(7), range(8, 16), 5, 2000)
    loads[: 20 * 96] = generate_schedule([], [], 5, 0)[: 20 * 96]
    actual = forecast_histories([loads[: 20 * 96 + 48], loads[: 24 * 96 + 32]], "local")
    np.testing.assert_allclose(actual[:, 1, 0], 2000, rtol=0.2)


def test_a_daily_999_among_small_loads_is_a_code():
    values = round_readings(np.where(np.arange(960) % 96, 2, 999)[None])
    remove_error_codes(values, 96)
    assert np.nanmax(values) < 3


@pytest.mark.parametrize("load_kw", [5000, 9999])
def test_a_constant_load_with_a_brief_standby_is_no_code(load_kw):
    values = np.full((1, 100), load_kw, np.float32)
    values[0, 40:60] = 3
    remove_error_codes(values, 96)
    assert np.isfinite(values).all()


@pytest.mark.parametrize("codes", [(65535,), (9999, -9999)], ids=str)
@pytest.mark.parametrize("code_count", [1, 6, 80, 200])
def test_final_codes_are_no_fresh_readings(codes, code_count):
    (loads,) = generate_loads(1, 10)
    workload = create_workload(create_buffer([loads, [*loads, *np.resize(codes, code_count)]]))
    assert workload.get_sensor_status(1) == workload.get_sensor_status(0)
    assert workload.compute_forecast(1, None) == workload.compute_forecast(0, None)


def test_a_load_that_equals_a_code_is_a_fresh_reading():
    loads = [*np.random.default_rng(0).uniform(800, 1100, 960), 999]
    workload = create_workload(create_buffer([loads, [*loads[:-1], 950]]))
    assert workload.get_sensor_status(0) == workload.get_sensor_status(1)


@pytest.mark.parametrize(("columns", "is_removed"), [([90], True), ([99], True), ([80, 90], False)])
@pytest.mark.parametrize("spike_kw", [40, -40])
def test_only_a_single_spike_is_a_gap(columns, is_removed, spike_kw):
    values = np.full((1, 110), np.nan, np.float32)
    values[0, :100] = 10
    values[0, columns] = spike_kw
    remove_lone_spikes(values)
    assert np.flatnonzero(np.isnan(values[0, :100])).tolist() == (columns if is_removed else [])
