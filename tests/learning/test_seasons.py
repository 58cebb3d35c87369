"""Forecasts after a gap of half a year."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload

pytestmark = pytest.mark.filterwarnings("error")


def forecast_next_day(compute_loads, step_seconds, resume_day, day_count, time_zone="UTC"):
    """Return the forecast and the true loads. The gap starts after four weeks of readings."""
    slot_count = 86_400 // step_seconds
    days = np.arange((resume_day + day_count + 1) * slot_count) / slot_count
    truth = compute_loads(days)
    loads = truth * np.random.default_rng(0).normal(1, 0.03, len(days))
    loads[(days >= 28) & (days < resume_day)] = np.nan
    buffer = create_buffer([loads[:-slot_count]], step_seconds, time_zone)
    forecast = create_workload(buffer, horizon=slot_count).compute_forecast(0, None)
    return forecast.load_kw, truth[-slot_count:]


@pytest.mark.parametrize("step_seconds", [900, 3600])
@pytest.mark.parametrize("day_count", [1, 2, 3, 5])
@pytest.mark.parametrize(("former_peak_kw", "peak_kw"), [(20, 100), (100, 20)])
def test_a_solar_site_is_forecast_in_its_new_season(
    step_seconds, day_count, former_peak_kw, peak_kw
):
    def compute_loads(days):
        peaks = np.where(days < 28, former_peak_kw, peak_kw)
        return 40 - peaks * np.maximum(-np.cos(2 * np.pi * days), 0)

    actual, expected = forecast_next_day(compute_loads, step_seconds, 210, day_count)
    np.testing.assert_allclose(actual, expected, atol=15)


@pytest.mark.parametrize("step_seconds", [900, 3600])
def test_a_shop_that_resumes_on_a_weekend_keeps_its_working_days(step_seconds):
    def compute_loads(days):
        is_open = (days % 7 < 5) & (np.abs(days % 1 - 0.5) < 0.2)
        return np.where(is_open, 100, np.where(days < 28, 10, 12))

    actual, expected = forecast_next_day(compute_loads, step_seconds, 215, 2)
    assert sum(actual) == pytest.approx(expected.sum(), rel=0.2)


def test_a_clock_change_in_the_gap_keeps_the_weekend():
    def compute_loads(days):
        local_days = days + np.where(days < 39, 2, 3) / 24
        return 20 + 100 * np.maximum(-np.cos(2 * np.pi * local_days), 0) * (local_days % 7 < 5)

    actual, expected = forecast_next_day(compute_loads, 900, 50, 4, "Africa/Cairo")
    assert max(actual) < 2 * expected.max()


def test_a_higher_standby_load_after_the_gap_keeps_the_working_hours():
    def compute_loads(days):
        return np.where((days % 7 < 5) & (np.abs(days % 1 - 0.5) < 0.2), 100, 20) + 8 * (days > 28)

    actual, expected = forecast_next_day(compute_loads, 900, 215, 2)
    assert actual[48] == pytest.approx(expected[48], rel=0.3)


@pytest.mark.parametrize("step_seconds", [900, 3600])
@pytest.mark.parametrize("day_count", [1, 2, 3])
def test_a_holiday_after_the_gap_keeps_the_working_hours(step_seconds, day_count):
    def compute_loads(days):
        is_open = (days % 7 < 5) & (np.abs(days % 1 - 0.5) < 0.2) & (days // 1 != 217)
        return np.where(is_open, 100, 20)

    actual, expected = forecast_next_day(compute_loads, step_seconds, 218 - day_count, day_count)
    assert max(actual) > 0.6 * expected.max()


@pytest.mark.parametrize("step_count", [4, 96, 300])
@pytest.mark.parametrize("sign", [1, -1])
def test_a_load_far_below_the_former_one_bounds_its_forecast(step_count, sign):
    random = np.random.default_rng(0)
    former, resumed = random.uniform(20, 100, 28 * 96), random.normal(2.4, 0.05, step_count)
    loads = sign * np.concatenate([former, np.full(45 * 96, np.nan), resumed])
    forecast = create_workload(create_buffer([loads]), horizon=96).compute_forecast(0, None)
    values = *forecast.load_kw, *forecast.lower_kw, *forecast.upper_kw, forecast.peak.upper_kw
    assert np.abs(values).max() <= 1.01 * 1.8 * np.sort(resumed)[-2]


@pytest.mark.parametrize("gap_day_count", [25, 45])
@pytest.mark.parametrize("resumed", [[0, 70], [0.5], [0] * 8, [0.5, 0.5, 0.5, 70]])
def test_initial_low_readings_after_the_gap_keep_the_daily_overload(resumed, gap_day_count):
    former = 70 + 30 * np.sin(2 * np.pi * np.arange(28 * 96) / 96)
    former *= np.random.default_rng(0).normal(1, 0.02, len(former))
    loads = np.concatenate([former, np.full(gap_day_count * 96, np.nan), resumed])
    forecast = create_workload(create_buffer([loads]), horizon=96).compute_forecast(0, None)
    assert forecast.peak.compute_overload_probability(85) >= 0.1
    assert forecast.peak.upper_kw > 50


def compute_export_probability(resumed_count, load_factor=1):
    """A solar site resumes after 25 days, in the step in which its net load crosses 0."""
    steps = np.arange(53 * 96 + 3 + resumed_count)
    loads = 30 - 130 * np.maximum(np.sin(2 * np.pi * steps / 96), 0)
    loads *= np.random.default_rng(0).normal(1, 0.02, len(loads))
    loads[28 * 96 : -resumed_count] = np.nan
    loads[-resumed_count:] *= load_factor
    forecast = create_workload(create_buffer([loads]), horizon=96).compute_forecast(0, None)
    return forecast.peak.compute_overload_probability(85)


@pytest.mark.parametrize("resumed_count", [1, 2])
def test_a_solar_site_that_resumes_near_zero_keeps_its_export(resumed_count):
    assert compute_export_probability(resumed_count) > 0.5


def test_a_solar_site_that_resumes_with_a_low_reading_keeps_its_export():
    assert compute_export_probability(1, load_factor=0.1) >= 0.1


@pytest.mark.parametrize("resumed_count", [12, 60])
def test_a_solar_site_that_resumes_with_an_outage_keeps_its_export(resumed_count):
    assert compute_export_probability(resumed_count, load_factor=0) >= 0.1


def test_a_low_day_after_the_gap_keeps_the_export_of_a_solar_site():
    assert compute_export_probability(60, load_factor=0.1) >= 0.1


@pytest.mark.parametrize("resume_day", [53, 95, 210, 390])
def test_a_dull_day_after_a_gap_keeps_the_export_overload(resume_day):
    days = np.arange((resume_day + 1) * 96) / 96
    loads = 40 - np.where(days < 28, 130, 20) * np.maximum(-np.cos(2 * np.pi * days), 0)
    loads *= np.random.default_rng(0).normal(1, 0.02, len(loads))
    loads[28 * 96 : resume_day * 96] = np.nan
    forecast = create_workload(create_buffer([loads]), horizon=96).compute_forecast(0, None)
    assert forecast.peak.compute_overload_probability(70) >= 0.1


def test_a_shop_with_a_solar_plant_keeps_its_working_days_in_a_new_season():
    def compute_loads(days):
        solar = np.where(days < 28, 50, 5) * np.maximum(-np.cos(2 * np.pi * days), 0)
        return np.where((days % 7 < 5) & (np.abs(days % 1 - 0.5) < 0.2), 150, 20) - solar

    actual, expected = forecast_next_day(compute_loads, 900, 215, 2)
    assert max(actual) > 0.6 * expected.max()
