"""What the shipped parameters do with calendars, coarse steps and the cluster's model."""

import numpy as np
import pytest

from meshfl.learning.analog.forecast import MODEL_ORIGIN_COUNT, forecast_loads
from meshfl.learning.analog.network import LOWER, MEAN, MEDIAN, UPPER
from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.learning.calendar import build_calendar
from meshfl.readings.series import DAY_SECONDS, SeriesBatch

# Wednesday, 2025-11-26, the day before Thanksgiving in the US.
WEDNESDAY = 20_418


def generate_offices(last_day, step_seconds=3600, holidays=""):
    """Return 30 days of readings of 8 offices, and their noise-free loads on the next two days."""
    day_steps = DAY_SECONDS // step_seconds
    calendar = build_calendar((last_day - 29) * 96, 32 * 96, 900, "UTC", holidays)
    is_open = (calendar.step_day_types == 0) & (np.abs(calendar.cells % 96 - 52) < 20)
    loads = np.where(is_open, 100, 20).reshape(32 * day_steps, -1).mean(1)
    values = loads[: 30 * day_steps] * np.random.default_rng(0).normal(1, 0.03, (8, 30 * day_steps))
    batch = SeriesBatch(
        np.float32(values), (last_day - 29) * day_steps, step_seconds, "UTC", holidays
    )
    return batch, loads[30 * day_steps :]


def measure_error(batch, expected, model_forecasts=None):
    loads = forecast_loads(load_pretrained_parameters(), batch, len(expected), model_forecasts)
    return np.abs(loads[[MEAN, MEDIAN]] / expected - 1).mean(axis=(1, 2)).max()


@pytest.mark.parametrize("step_seconds", [900, 2700, 3600, 21_600, 86_400])
@pytest.mark.parametrize("last_day", [WEDNESDAY + 1, WEDNESDAY + 3])
def test_two_days_across_a_weekend_boundary_are_forecast(step_seconds, last_day):
    assert measure_error(*generate_offices(last_day, step_seconds)) < 0.05


@pytest.mark.parametrize(("holidays", "last_day"), [("US", WEDNESDAY), ("IL", WEDNESDAY + 3)])
def test_holidays_and_regional_weekends_are_forecast(holidays, last_day):
    batch, expected = generate_offices(last_day, holidays=holidays)
    assert not np.array_equal(expected, generate_offices(last_day)[1])
    assert measure_error(batch, expected[:24]) < 0.05


@pytest.mark.parametrize("gain", [0, -1, 1000])
def test_a_corrupted_model_is_ignored(gain):
    batch, expected = generate_offices(WEDNESDAY)
    model = np.full((8, 24, MODEL_ORIGIN_COUNT), 50 * gain, np.float32)
    assert measure_error(batch, expected[:24], model) < 0.05


def test_a_model_that_knows_more_than_the_history_is_followed():
    loads = np.random.default_rng(0).lognormal(3, 0.3, (8, 1004)).astype(np.float32)
    batch = SeriesBatch(loads[:, :1000], WEDNESDAY * 96, 900, "UTC")
    columns = np.arange(1000 - MODEL_ORIGIN_COUNT, 1000) + np.arange(1, 5)[:, None]
    errors = [
        np.abs(
            forecast_loads(load_pretrained_parameters(), batch, 4, model)[MEDIAN] - loads[:, 1000:]
        ).mean()
        for model in (loads[:, columns], None)
    ]
    assert errors[0] < 0.25 * errors[1]


def test_export_mirrors_import():
    batch, _ = generate_offices(WEDNESDAY)
    expected = -forecast_loads(load_pretrained_parameters(), batch, 4)[[MEAN, MEDIAN, UPPER, LOWER]]
    batch.values[:] *= -1
    np.testing.assert_array_equal(forecast_loads(load_pretrained_parameters(), batch, 4), expected)
