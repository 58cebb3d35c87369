"""Forecasts after a gap of half a year."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload

pytestmark = pytest.mark.filterwarnings("error")


def forecast_next_day(compute_loads, step_seconds, resume_day, day_count):
    """Return the forecast and the true loads. The gap starts after four weeks of readings."""
    slot_count = 86_400 // step_seconds
    days = np.arange((resume_day + day_count + 1) * slot_count) / slot_count
    truth = compute_loads(days)
    loads = truth * np.random.default_rng(0).normal(1, 0.03, len(days))
    loads[(days >= 28) & (days < resume_day)] = np.nan
    buffer = create_buffer([loads[:-slot_count]], step_seconds)
    forecast = create_workload(buffer, horizon=slot_count).compute_forecast(0, None)
    return forecast.load_kw, truth[-slot_count:]


@pytest.mark.parametrize("step_seconds", [900, 3600])
@pytest.mark.parametrize("day_count", [2, 3, 5])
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
