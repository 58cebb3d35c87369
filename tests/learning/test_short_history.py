"""A sensor that starts without history, against repeating its last reading."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload

pytestmark = pytest.mark.filterwarnings("error")


def generate_smooth_load(day_count, slot_count, seed):
    random = np.random.default_rng(seed)
    angles = 2 * np.pi * (np.arange(day_count * slot_count) / slot_count + random.random())
    weather = random.normal(0, 0.006, len(angles)).cumsum()
    return 900 * (1 + 0.3 * np.sin(angles) + 0.15 * np.sin(2 * angles) + weather)


def forecast_histories(histories, step_seconds=900):
    """Return [history, mean or median, lead]."""
    workload = create_workload(create_buffer(histories, step_seconds))
    forecasts = workload.compute_forecasts(range(len(histories)), None)
    return np.array([[forecast.load_kw, forecast.median_kw] for forecast in forecasts])


def test_the_first_readings_are_repeated_within_their_rounding():
    loads = generate_smooth_load(1, 96, 0)[:3]
    forecasts = forecast_histories([loads[: count + 1] for count in range(3)])
    assert np.abs(forecasts / loads[:, None, None] - 1).max() < 2**-7


@pytest.mark.parametrize("slot_count", [96, 24])
@pytest.mark.parametrize("days", [(0.5, 1), (1, 1.5), (1.5, 2), (2, 3)])
def test_a_new_sensor_beats_repeating_its_last_reading_at_every_lead(slot_count, days):
    stops = np.linspace(*np.multiply(days, slot_count), 8, endpoint=False, dtype=int)
    cases = [(generate_smooth_load(4, slot_count, s), stop) for s in range(12) for stop in stops]
    forecasts = forecast_histories([loads[:stop] for loads, stop in cases], 86_400 // slot_count)
    actual = np.array([loads[None, stop - 1 : stop + 4] for loads, stop in cases])
    persistence_errors = np.abs(actual[..., :1] - actual[..., 1:]).mean(axis=0)
    assert (np.abs(forecasts - actual[..., 1:]).mean(axis=0) < persistence_errors).all()


def test_the_first_hot_day_is_followed():
    loads = generate_smooth_load(4, 96, 0)
    loads[288:] *= np.linspace(1, 4, 96)
    stops = np.arange(340, 380)
    forecasts = forecast_histories([loads[:stop] for stop in stops])
    assert np.abs(forecasts[:, :, 0] / loads[stops, None] - 1).max() < 0.1


def test_a_load_transfer_is_followed_at_once_and_not_repeated_the_next_day():
    loads = generate_smooth_load(2, 96, 0)
    loads[50:] += 600
    stops = np.array([51, 52, 50 + 96])
    forecasts = forecast_histories([loads[:stop] for stop in stops])
    assert np.abs(forecasts[:, :, 0] / loads[stops, None] - 1).max() < 0.1
