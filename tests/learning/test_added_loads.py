"""A step that adds a constant load, as a load transfer does, instead of multiplying the load."""

import numpy as np
import pytest

from tests.learning.test_coarse_meters import post_loads
from tests.learning.test_forecast_faults import forecast_histories
from tests.learning.test_scheduled_loads import generate_schedule

pytestmark = pytest.mark.filterwarnings("error")


def generate_office(slot_count):
    return np.tile(generate_schedule(range(5), range(8, 18), 20, 100, slot_count), 3)


def check_switches(loads, days, slot_count):
    """Check the forecasts from just before 08:00 and 18:00 of `days`."""
    stops = [(24 * day + hour) * slot_count // 24 for day in days for hour in (8, 18)]
    actual = forecast_histories([loads[:stop] for stop in stops], "local", 86_400 // slot_count)
    np.testing.assert_allclose(actual[:, 0, 0], loads[stops], rtol=0.2)


@pytest.mark.parametrize("slot_count", [96, 24])
@pytest.mark.parametrize("step_day", [28, 31])
def test_the_schedule_continues_on_top_of_an_added_load(slot_count, step_day):
    loads = generate_office(slot_count)
    loads[int((step_day + 0.2) * slot_count) :] += 150
    check_switches(loads, range(step_day + 1, 45), slot_count)


def test_the_schedule_continues_after_each_of_many_transfers():
    loads = generate_office(24)
    loads += 150 * (np.arange(len(loads)) // (11 * 24) % 2)
    check_switches(loads, range(19, 100, 11), 24)


@pytest.mark.parametrize("hour", [8, 18])
def test_a_missed_reading_at_a_switch_keeps_an_added_load(hour):
    loads = generate_office(24)[: 28 * 24 + hour + 2]
    loads[28 * 24 :] += 150
    loads[-2] = np.nan
    forecast = post_loads(loads, 3600).compute_forecast(0, None)
    assert forecast.load_kw == pytest.approx([loads[-1]] * 4, rel=0.2)


def test_a_small_added_load_stays_on_its_first_evening():
    loads = generate_office(96)
    loads[28 * 96 :] += 40
    actual = forecast_histories([loads[: 28 * 96 + 72]], "local")[0, 0, 0]
    assert actual == pytest.approx(60, rel=0.2)


def test_a_transfer_on_the_second_weekend_adds_no_schedule():
    loads = generate_office(96)[: 13 * 96 + 72]
    loads[11 * 96 + 48 :] += 80
    actual = forecast_histories([loads], "local")[:, 0]
    np.testing.assert_allclose(actual, 100, rtol=0.2)


def test_a_small_transfer_on_the_second_saturday_is_followed():
    loads = generate_office(96)[: 13 * 96 + 72]
    loads[int(12.7 * 96) :] += 40
    np.testing.assert_allclose(forecast_histories([loads], "local")[:, 0], 60, rtol=0.2)
