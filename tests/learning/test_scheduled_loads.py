"""Valid loads that resemble faults, and the faults that resemble valid loads."""

import numpy as np
import pytest

from tests.learning.support import generate_loads
from tests.learning.test_coarse_meters import post_loads
from tests.learning.test_forecast_faults import forecast_histories, measure_errors_after

pytestmark = pytest.mark.filterwarnings("error")


def generate_schedule(weekdays, hours, base_kw, peak_kw, slot_count=96, noise=0.02):
    """Return five weeks from a Monday."""
    days, slots = np.divmod(np.arange(35 * slot_count), slot_count)
    is_running = np.isin(days % 7, weekdays) & np.isin(slots * 24 // slot_count, hours)
    loads = np.where(is_running, float(peak_kw), base_kw)
    return loads * np.random.default_rng(0).normal(1, noise, len(loads))


def generate_constant_load(weekdays, hours, peak_kw, slot_count):
    loads = generate_schedule(weekdays, hours, 0.1, peak_kw, slot_count, noise=0)
    return loads + generate_schedule(range(7), range(19, 24), 0, 0.15, slot_count)


@pytest.mark.parametrize("days", [7, 9, 14, 28])
def test_a_constant_load_on_three_weekdays_is_no_error_code(days):
    loads = generate_constant_load([0, 2, 4], range(8, 14), 45.1, 96)
    loads *= np.random.default_rng(1).normal(1, np.where(loads < 1, 0.02, 0))
    actual = forecast_histories([loads[: days * 96 + 33]], "local")
    assert actual[0, 0, 0] == pytest.approx(45.1, rel=0.3)


@pytest.mark.parametrize("weekdays", [[0, 3], [0, 2, 4], range(7)], ids=str)
@pytest.mark.parametrize("is_constant", [False, True])
def test_an_hourly_meter_keeps_its_scheduled_hour(weekdays, is_constant):
    loads = generate_schedule(weekdays, [2], 0.2, 6, 24)
    if is_constant:
        loads = generate_constant_load(weekdays, [2], 6, 24)
    forecast = post_loads(loads[: 28 * 24 + 2], 3600).compute_forecast(0, None)
    assert forecast.load_kw == pytest.approx([6] * 4, rel=0.3)


def test_working_days_do_not_disprove_a_weekend_load():
    loads = generate_schedule([5, 6], range(9, 17), 10, 80)[: 12 * 96 + 37]
    loads[: -8 * 96] = np.nan
    assert forecast_histories([loads], "local")[0, 0, 0] == pytest.approx(80, rel=0.3)


@pytest.mark.parametrize("hour", [9, 10, 12, 14])
def test_a_first_sunday_has_no_timer_load(hour):
    loads = generate_schedule(range(5), range(8, 18), 20, 100)[: 6 * 96 + 4 * hour]
    loads[: -3 * 96] = np.nan
    assert forecast_histories([loads], "local")[0, 0, 0] == pytest.approx(20, rel=0.2)


@pytest.mark.parametrize("factor", [0.4, 1.8, 2.2])
def test_a_reading_after_a_gap_ends_an_outage(factor):
    (loads,) = generate_loads(1, 27.5)
    usual_kw = loads[-1]
    loads[-25:] = [0] * 4 + [np.nan] * 20 + [factor * usual_kw]
    ratio = forecast_histories([loads], "local")[0, 0, 0] / usual_kw
    assert 0.8 * min(factor, 1) < ratio < 1.2 * max(factor, 1)


def test_four_runs_of_a_placeholder_do_not_recur():
    faults = [(day, 3, 0, 9999) for day in (1.2, 2.5, 3.9, 4.7)]
    assert measure_errors_after(faults, 900) < 0.5


def test_faults_in_half_of_the_first_days_do_not_recur():
    # Until the fault is absent at 02:30 of the third day, these are the readings of a daily load.
    faults = [(0.1, 14, 100, 0), (1.1, 14, 100, 0)]
    assert measure_errors_after(faults, 900, first_day=2 + 1 / 6) < 0.5


def test_a_timer_is_forecast_after_two_days():
    loads = generate_schedule(range(7), [2], 6, 0, 24)[: 2 * 24 + 2]
    assert forecast_histories([loads], "local", 3600)[0, 0, 0] < 0.3 * 6


@pytest.mark.parametrize("day", [5, 6])
@pytest.mark.parametrize("factor", [0.3, 0.02, -1, 2.5])
def test_an_hour_of_the_first_weekend_does_not_recur(day, factor):
    (loads,), stop = generate_loads(1, 13), 12 * 96 + 74
    loads[day * 96 + 72 :][:4] *= factor
    actual = forecast_histories([loads[:stop]], "local")[0, :2, 0]
    np.testing.assert_allclose(actual, loads[stop], rtol=0.25)


def test_a_six_day_load_is_absent_on_the_second_sunday():
    steps = np.arange(13 * 96 + 20)
    is_running = (steps // 96 % 7 < 6) & (steps % 96 >= 20) & (steps % 96 < 28)
    loads = np.where(is_running, 100, 10) + np.random.default_rng(0).normal(0, 1, len(steps))
    assert forecast_histories([loads], "local")[0, 0].max() < 30
