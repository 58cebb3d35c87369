"""An episode of several days must not change the forecasts after it has ended."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload

pytestmark = pytest.mark.filterwarnings("error")

DAYS = np.arange(42 * 96) / 96
SLOTS = np.arange(len(DAYS)) % 96
OFFICE_KW = np.where((DAYS % 7 < 5) & (SLOTS >= 32) & (SLOTS < 72), 100, 20)
FEEDER_KW = 60 + 40 * np.cos(2 * np.pi * (DAYS - 0.75))


def add_noise(loads):
    """Return [device, step]."""
    return loads * np.random.default_rng(0).normal(1, 0.02, (12, len(loads)))


def measure_max_error(loads, days, hours):
    """Return the largest error in kW of the hour's mean from each of `hours` on each of `days`."""
    errors, devices = [], range(len(loads))
    for stop in (96 * day + int(4 * hour) for day in days for hour in hours):
        forecasts = create_workload(create_buffer(loads[:, :stop])).compute_forecasts(devices, None)
        errors.append([f.load_kw for f in forecasts] - loads[devices, stop : stop + 4])
    return np.abs(np.mean(errors, axis=2)).max()


def test_an_office_opens_after_a_holiday():
    loads = np.where((DAYS >= 30) & (DAYS < 33), OFFICE_KW.clip(0, 30), OFFICE_KW)
    assert measure_max_error(add_noise(loads), range(36, 40), [8]) < 40


def test_an_office_keeps_its_schedule_after_a_weekend_transfer():
    loads = OFFICE_KW + 80 * ((DAYS >= 32.7) & (DAYS < 35.2))
    assert measure_max_error(add_noise(loads), range(35, 40), [8, 18, 18.5]) < 20


def test_an_office_keeps_its_schedule_after_a_stuck_sensor():
    loads, start = add_noise(OFFICE_KW), 32 * 96 + 60
    loads[:, start : 35 * 96 + 28] = loads[:, start, None]
    assert measure_max_error(loads, range(36, 40), [8, 18, 18.5]) < 20


def test_a_solar_feeder_exports_after_overcast_days():
    generation = 100 * np.maximum(np.cos(2.2 * np.pi * (DAYS % 1 - 0.5)), 0)
    generation[28 * 96 : 32 * 96] *= 0.15
    assert measure_max_error(add_noise(0.4 * FEEDER_KW - generation), range(33, 38), [9]) < 15


def test_three_error_codes_at_one_time_of_day_are_no_timer():
    loads = add_noise(FEEDER_KW)
    loads[:, np.isin(DAYS // 1, (17, 22, 26)) & (SLOTS // 8 == 1)] = 9999
    assert measure_max_error(loads, range(28, 34), [2, 3]) < 10
