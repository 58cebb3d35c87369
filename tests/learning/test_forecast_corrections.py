"""Loads that resemble the trigger of a correction of the served forecast, which must not apply."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload
from tests.learning.test_household_steps import generate_households
from tests.learning.test_transients import compute_forecasts, compute_probabilities

pytestmark = pytest.mark.filterwarnings("error")

DAYS, HOURS = np.divmod(np.arange(40 * 96) / 4, 24)
DAILY_KW = 60 - 20 * np.cos(2 * np.pi * HOURS / 24)


def test_a_regular_second_closed_day_stays_idle():
    loads = np.where((DAYS % 7 > 1) & (HOURS >= 10) & (HOURS < 18), 100.0, 20.0)
    assert compute_probabilities([loads[: 35 * 96 + 88]], 96, 80)[0] < 0.1


def test_a_holiday_of_a_continuous_plant_is_no_offset():
    loads = (DAILY_KW + 100 * ((DAYS % 7 < 5) & (DAYS != 35)))[: 35 * 96 + 92]
    assert compute_probabilities([loads], 96, 150)[0] > 0.5


def test_the_second_run_of_a_weekly_load_is_no_ended_offset():
    loads = (DAILY_KW + 100 * ((DAYS % 7 >= 5) & (DAYS > 21)))[: 39 * 96 + 88]
    assert compute_probabilities([loads], 96, 150)[0] > 0.5


def test_a_higher_base_load_does_not_multiply_a_scheduled_heater():
    loads = generate_households()
    loads[:, -16:] *= 10
    loads += 8 * (np.arange(loads.shape[1]) % 96 < 8)
    peaks_kw = [max(forecast.median_kw) for forecast in compute_forecasts(loads, 96)]
    assert (peaks_kw < 1.5 * loads[:, -96:].max(axis=1)).all()


def test_a_lone_zero_does_not_lift_the_bound():
    forecasts = compute_forecasts([np.array([0.0, 5000]), np.array([5000.0, 0])], 4)
    assert max(max(forecast.upper_kw) for forecast in forecasts) == 0


def test_two_evenings_after_a_gap_show_no_season():
    steps = np.arange(99 * 96 + 84)
    loads = 40 - 130 * np.maximum(-np.cos(2 * np.pi * steps / 96), 0)
    loads[(steps >= 28 * 96) & ((steps < 98 * 96) | (steps % 96 // 4 != 20))] = np.nan
    forecast = create_workload(create_buffer([loads]), horizon=96).compute_forecast(0, None)
    assert forecast.peak.compute_overload_probability(70) > 0.5


def test_bursts_of_working_days_do_not_apply_to_a_sunday():
    is_burst = (np.random.default_rng(0).random(40 * 24) < 0.15).repeat(4)
    loads = np.where(is_burst & (DAYS % 7 < 5) & (HOURS >= 8) & (HOURS < 18), 50.0, 1)
    (forecast,) = compute_forecasts([loads[: 34 * 96]], 96)
    assert np.mean(forecast.load_kw) < 1.3
    assert forecast.peak.compute_overload_probability(40) < 0.1


@pytest.mark.parametrize("fault_kw", [np.linspace(4000, 6000, 7), [2000] + [9999] * 6], ids=str)
def test_single_faulty_readings_on_many_days_are_no_load(fault_kw):
    loads = DAILY_KW[: 28 * 96] / 12
    loads[-100 : -100 - 7 * 170 : -170] = fault_kw[::-1]
    forecast = create_workload(create_buffer([loads]), horizon=96).compute_forecast(0, None)
    assert np.mean(forecast.load_kw) == pytest.approx(5, rel=0.1)
    assert forecast.peak.compute_overload_probability(50) == 0


def test_a_new_load_of_five_weekdays_recurs_on_monday():
    loads = (DAILY_KW + 100 * ((DAYS >= 28) & (DAYS < 33)))[: 34 * 96 + 88]
    assert compute_probabilities([loads], 96, 150)[0] > 0.5


@pytest.mark.parametrize(
    ("idle_days", "origin_step"),
    [([21, 22, 28, 29, 35], 35 * 96 + 88), ([35, 36], 36 * 96 + 38)],
    ids=["closed since two weeks", "second idle morning"],
)
def test_work_does_not_resume_against_newer_readings(idle_days, origin_step):
    is_working = (DAYS % 7 < 5) & ~np.isin(DAYS, idle_days) & (HOURS >= 8) & (HOURS < 18)
    (forecast,) = compute_forecasts([np.where(is_working, 100.0, 20)[:origin_step]], 96)
    noon_lead = 36 * 96 + 48 - origin_step
    assert forecast.load_kw[noon_lead] < 45


@pytest.mark.parametrize(
    ("is_running", "holidays", "day_count", "is_expected"),
    [
        (DAYS >= 0, "", 39, True),
        (DAYS < 35, "", 39, False),
        (~np.isin(DAYS % 7, [0, 6]), "", 35, False),
        # Easter Monday is day 14.
        (DAYS % 7 < 5, "DE", 14, False),
    ],
    ids=["running", "stopped", "closed on Mondays", "listed holiday"],
)
def test_bursts_count_only_on_days_that_have_them(is_running, holidays, day_count, is_expected):
    random = np.random.default_rng(0)
    start_hours = (random.integers(32, 68, 40) / 4).repeat(96)
    is_burst = is_running & (start_hours <= HOURS) & (start_hours + 1 > HOURS)
    loads = (np.where(is_burst, 50, 1) * random.normal(1, 0.01, len(DAYS)))[: day_count * 96]
    workload = create_workload(create_buffer([loads]), horizon=96, holidays=holidays)
    forecast = workload.compute_forecast(0, None)
    assert (np.mean(forecast.load_kw) > 1.5) == is_expected
    assert (forecast.peak.compute_overload_probability(40) > 0.3) == is_expected


@pytest.mark.parametrize(("burst_kw", "first_day"), [(-50, 0), (50, 23)], ids=["export", "new"])
def test_daily_bursts_raise_an_alarm_although_the_mean_lacks_them(burst_kw, first_day):
    start_hours = (np.random.default_rng(0).integers(32, 68, 40) / 4).repeat(96)
    is_burst = (first_day <= DAYS) & (start_hours <= HOURS) & (start_hours + 1 > HOURS)
    assert compute_probabilities([np.where(is_burst, burst_kw, 1.0)[: 35 * 96]], 96, 40)[0] > 0.5
