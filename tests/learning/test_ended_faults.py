"""Faults that last long enough for a fit to take them for a step, and then end."""

import numpy as np
import pytest

from meshfl.learning.placeholders import remove_placeholders
from tests.learning.support import START_SECONDS, create_buffer, create_workload
from tests.learning.test_forecast_faults import forecast_histories
from tests.learning.test_scheduled_loads import generate_schedule

pytestmark = pytest.mark.filterwarnings("error")


def generate_lighting():
    return generate_schedule(range(7), range(6, 19), 100, 0)


def test_a_fit_does_not_outlast_a_long_placeholder():
    loads, stop = generate_schedule(range(5), range(8, 18), 20, 100), 30 * 96 + 72
    loads[25 * 96 :][: 130 * 4] = 9999
    # The device index sets the time of the fit.
    actual = forecast_histories([loads[:stop]] * 192, "local")[:, 0]
    np.testing.assert_allclose(actual, 20, rtol=0.2)


SMALL_FACTOR_XFAIL = pytest.mark.xfail(strict=True, reason="a factor under 20 is fitted as a step")


@pytest.mark.parametrize(
    ("factor", "hours"),
    [(1000, 6), (1000, 16), (1000, 29), pytest.param(10, 29, marks=SMALL_FACTOR_XFAIL)],
)
def test_days_at_a_wrong_scale_do_not_recur_on_a_load_that_reaches_zero(factor, hours):
    loads, fault_stop = generate_lighting(), 32 * 96 + 56
    loads[fault_stop - 4 * 96 : fault_stop] *= factor
    stop = fault_stop + 4 * hours
    actual = forecast_histories([loads[:stop]], "local")[0]
    assert np.abs(actual - loads[stop : stop + 4]).max() < 20


def test_an_idle_load_does_not_end_a_step():
    loads = np.float32(generate_lighting()[: 32 * 96 + 72])
    loads[28 * 96 :] *= 1000
    np.testing.assert_array_equal(remove_placeholders(loads, 96), loads)


FIRST_WEEKEND_XFAIL = pytest.mark.xfail(strict=True, reason="an ended fault has the same readings")


@pytest.mark.parametrize("day_count", [7, pytest.param(5, marks=FIRST_WEEKEND_XFAIL)])
def test_a_large_new_load_is_no_wrong_scale(day_count):
    hours = np.arange(96) / 4
    days = np.tile(np.where((hours >= 8) & (hours < 18), 2.5, 1), (35, 1))
    days[28 : 28 + day_count, (hours >= 8) & (hours < 17.5)] += 100
    loads = np.float32(days.ravel() * np.random.default_rng(0).normal(1, 0.02, days.size))
    np.testing.assert_array_equal(remove_placeholders(loads, 96), loads)


def test_the_cached_fit_changes_no_forecast_at_the_end_of_a_fault():
    loads, fault_stop = np.float32(generate_lighting()), 32 * 96
    loads[28 * 96 : fault_stop] *= 1000
    workload = create_workload(buffer := create_buffer([loads[: fault_stop - 2]]))
    for step in range(fault_stop - 2, fault_stop + 8):
        buffer.add_readings(0, [START_SECONDS + 900 * step], [float(loads[step])])
        expected = create_workload(create_buffer([loads[: step + 1]])).compute_forecasts([0], None)
        assert workload.compute_forecasts([0], None) == expected
