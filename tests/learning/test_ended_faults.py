"""Faults that last long enough to be taken for a step, and then end."""

import numpy as np
import pytest

from meshfl.learning.ended_faults import remove_ended_faults
from meshfl.readings.series import SeriesBatch
from tests.learning.support import START_SECONDS
from tests.learning.test_forecast_faults import forecast_histories
from tests.learning.test_scheduled_loads import generate_schedule

pytestmark = pytest.mark.filterwarnings("error")


def filter_loads(loads):
    batch = SeriesBatch(np.array([loads], np.float32), START_SECONDS // 900, 900, "UTC")
    remove_ended_faults(batch, 4)
    return batch.values[0]


def generate_lighting():
    return generate_schedule(range(7), range(6, 19), 100, 0)


def test_a_forecast_does_not_outlast_a_long_placeholder():
    loads, stop = generate_schedule(range(5), range(8, 18), 20, 100), 30 * 96 + 72
    loads[25 * 96 :][: 130 * 4] = 9999
    actual = forecast_histories([loads[:stop]], "local")[:, 0]
    np.testing.assert_allclose(actual, 20, rtol=0.2)


@pytest.mark.parametrize(
    ("factor", "hours"),
    [(1000, 6), (1000, 16), (1000, 29), (10, 29)],
)
def test_days_at_a_wrong_scale_do_not_recur_on_a_load_that_reaches_zero(factor, hours):
    loads, fault_stop = generate_lighting(), 32 * 96 + 56
    loads[fault_stop - 4 * 96 : fault_stop] *= factor
    stop = fault_stop + 4 * hours
    actual = forecast_histories([loads[:stop]], "local")[0]
    assert np.abs(actual - loads[stop : stop + 4]).max() < 20


def test_days_at_a_wrong_scale_are_a_gap_in_training():
    loads, fault = np.float32(generate_lighting()), slice(28 * 96, 32 * 96)
    expected = loads.copy()
    expected[fault][loads[fault] != 0] = np.nan
    loads[fault] *= 1000
    np.testing.assert_array_equal(filter_loads(loads), expected)


@pytest.mark.parametrize("weekdays", [[2], [5, 6], [0, 2, 4], range(7)], ids=str)
@pytest.mark.parametrize("day_count", [14, 28])
def test_a_scheduled_load_stays_in_training(weekdays, day_count):
    loads = np.float32(generate_schedule(weekdays, range(9, 13), 0.2, 11)[: day_count * 96])
    np.testing.assert_array_equal(filter_loads(loads), loads)


def test_an_idle_load_does_not_end_a_step():
    loads = np.float32(generate_lighting()[: 32 * 96 + 72])
    loads[28 * 96 :] *= 1000
    np.testing.assert_array_equal(filter_loads(loads), loads)


@pytest.mark.parametrize("day_count", [7, 5])
def test_a_large_new_load_is_no_wrong_scale(day_count):
    hours = np.arange(96) / 4
    days = np.tile(np.where((hours >= 8) & (hours < 18), 2.5, 1), (35, 1))
    days[28 : 28 + day_count, (hours >= 8) & (hours < 17.5)] += 100
    loads = np.float32(days.ravel() * np.random.default_rng(0).normal(1, 0.02, days.size))
    np.testing.assert_array_equal(filter_loads(loads), loads)
