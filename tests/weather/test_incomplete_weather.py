"""Weather as providers deliver it is used, or the forecast says why not. No network takes part."""

import numpy as np
import pytest

from meshfl.learning.stages import run_stages
from meshfl.learning.weather import outcomes
from meshfl.learning.weather.correction import correct_loads
from meshfl.learning.weather.grid import Drivers, build_grid
from meshfl.learning.weather.unit_changes import remove_former_units
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.readings.series import SeriesBatch
from meshfl.weather.issues import MISSING_CODE, VARIABLES
from meshfl.weather.wire.messages import Issue

# The last reading is that of 17:00 on day 28, and the forecast has 24 hourly steps.
FIRST_HOUR, ORIGIN, HORIZON = 20_000 * 24, 28 * 24 + 17, 24
HOURS = np.arange(ORIGIN + 49)
IS_FUTURE = HOURS > ORIGIN
ISSUE_TIME = (FIRST_HOUR + ORIGIN) * 3600 - 60
NOON_LEAD, HALF_WIDTH_KW = 18, 2
USED = outcomes.WeatherOutcome(ISSUE_TIME)


def build_weather():
    """Return [variable, hour]. A week of dull days precedes a clear one."""
    days = HOURS // 24
    clearness = np.select(
        [days > 28, days > 21], [1, 0.2], np.take([0.5, 1, 0.2, 0.7, 1], days % 5)
    )
    irradiance = 900 * clearness * (-np.cos(2 * np.pi * HOURS / 24)).clip(0)
    waves = np.sin(1.3 * HOURS / 24) + 0.7 * np.sin(2.9 * HOURS / 24)
    return np.array([5 + 3 * waves, irradiance, 6 + 2 * waves])


def compute_solar_loads():
    return 40 - 0.15 * build_weather()[1]


def encode_rows(values):
    codes = [
        np.rint((row - v.minimum) / v.resolution) for v, row in zip(VARIABLES, values, strict=True)
    ]
    return tuple(bytes(np.nan_to_num(row, nan=MISSING_CODE).astype("u1")) for row in codes)


def correct_forecast(values, readings, other_issues=()):
    """The forecast without weather repeats the last day. Return the loads, and the outcome."""
    weather = ZoneWeather(
        [
            Issue("", ISSUE_TIME + 60, FIRST_HOUR, encode_rows(values[:, ~IS_FUTURE]), 0),
            Issue("", ISSUE_TIME, FIRST_HOUR + ORIGIN + 1, encode_rows(values[:, IS_FUTURE])),
            *other_issues,
        ]
    )
    past = readings[None, ~IS_FUTURE].astype(np.float32)
    plain = past[:, -HORIZON:] + np.float32([0, 0, -HALF_WIDTH_KW, HALF_WIDTH_KW])[:, None, None]
    loads, batch = plain.copy(), SeriesBatch(past, FIRST_HOUR, 3600, "UTC")
    [outcome] = run_stages(correct_loads(loads, batch, [ORIGIN], [weather]))
    assert (loads != plain).any() == (outcome.issue_time is not None)
    return loads[:, 0], outcome


def test_a_clear_day_after_a_dull_week_reaches_its_export_peak():
    (_, median, lower, upper), outcome = correct_forecast(build_weather(), compute_solar_loads())
    assert outcome == USED and median[NOON_LEAD] == pytest.approx(-95, abs=5)
    assert upper[NOON_LEAD] - lower[NOON_LEAD] > 10 * HALF_WIDTH_KW


def test_a_load_that_has_stopped_following_the_weather_shifts_little():
    readings = np.where(HOURS > ORIGIN - 48, 0, compute_solar_loads())
    loads, _ = correct_forecast(build_weather(), readings)
    assert np.abs(loads[1]).max() <= HALF_WIDTH_KW


@pytest.mark.parametrize(
    ("variables", "is_missing"),
    [
        pytest.param([0, 1, 2], IS_FUTURE & (HOURS < 29 * 24), id="starts tomorrow"),
        pytest.param([0, 1, 2], HOURS % 6 > 0, id="a row every 6 hours"),
        pytest.param([0], HOURS > ORIGIN + 6, id="the temperature ends early"),
        pytest.param([0], ~IS_FUTURE & (HOURS % 240 > 70), id="the past temperature has gaps"),
    ],
)
def test_weather_with_gaps_is_used(variables, is_missing):
    values = build_weather()
    values[np.ix_(variables, is_missing)] = np.nan
    loads, outcome = correct_forecast(values, compute_solar_loads())
    assert outcome == USED and loads[1, NOON_LEAD] < -80


def test_a_later_issue_for_a_past_hour_does_not_displace_the_forecast():
    later = Issue("", ISSUE_TIME + 1, FIRST_HOUR + ORIGIN - 3, (b"\x8c", b"", b""))
    loads, outcome = correct_forecast(build_weather(), compute_solar_loads(), [later])
    assert outcome == USED and loads[1, NOON_LEAD] < -80


def test_a_forecast_that_the_weather_does_not_change_has_the_reason():
    values, solar = build_weather(), compute_solar_loads()
    is_old = HOURS < ORIGIN - 72
    noise = np.random.default_rng(0).normal(50, 5, len(HOURS))
    assert correct_forecast(np.where(is_old, np.nan, values), solar)[1] == outcomes.SHORT_HISTORY
    assert correct_forecast(np.where(IS_FUTURE, np.nan, values), solar)[1] == outcomes.NO_ISSUE
    assert correct_forecast(values, np.where(is_old, np.nan, solar))[1] == outcomes.FEW_READINGS
    assert correct_forecast(values, noise)[1] == outcomes.NO_SKILL


@pytest.mark.parametrize("is_converted", [IS_FUTURE, ~IS_FUTURE, HOURS < ORIGIN - 72])
@pytest.mark.parametrize(("variable", "factor", "offset"), [(0, 1.8, 32), (2, 3.6, 0)])
def test_a_variable_whose_unit_has_changed_is_ignored(variable, factor, offset, is_converted):
    values = np.full((3, len(HOURS)), np.nan)
    values[variable] = row = build_weather()[variable].copy()
    readings = 100 - 5 * row
    assert correct_forecast(values, readings)[1] == USED
    values[variable, is_converted] = factor * row[is_converted] + offset
    assert correct_forecast(values, readings)[1] == outcomes.UNIT_CHANGE


def test_a_cold_spell_a_storm_and_a_gust_are_no_change_of_unit():
    values, onset = build_weather(), np.interp(HOURS, [ORIGIN, ORIGIN + 8], [0, 1])
    values[0] -= 25 * onset
    values[2] += 15 * onset
    values[2, 300] *= 4
    assert not remove_former_units(values) and np.isfinite(values).all()


@pytest.mark.xfail(strict=True, reason="a calm in km/h resembles a breeze in m/s")
def test_a_change_of_unit_during_a_calm_is_noticed():
    values = build_weather()
    values[2] *= np.interp(np.abs(HOURS - ORIGIN), [2, 24], [0.1, 1])
    values[2, IS_FUTURE] *= 3.6
    assert remove_former_units(values)


def build_single_variable(variable, row):
    values = np.full((3, len(HOURS)), np.nan)
    values[variable] = row
    return values


@pytest.mark.parametrize(
    ("is_converted", "hour_count"), [(IS_FUTURE, 1), (IS_FUTURE, 10), (~IS_FUTURE, 10)]
)
def test_a_short_issue_in_another_unit_is_ignored(is_converted, hour_count):
    row = build_weather()[0]
    values = build_single_variable(0, np.where(is_converted, 1.8 * row + 32, row))
    values[:, ORIGIN + 1 + hour_count :] = np.nan
    assert correct_forecast(values, 100 - 5 * row)[1] == outcomes.UNIT_CHANGE


@pytest.mark.parametrize(
    ("later_degrees", "gap_hours", "is_converted"),
    [(-13, 12, False), (-20, 24, False), (32, 12, True), (32, 48, True)],
)
def test_a_cold_spell_that_starts_in_a_gap_is_no_change_of_unit(
    later_degrees, gap_hours, is_converted
):
    row = np.where(IS_FUTURE, later_degrees, 0.0)
    row[ORIGIN + 1 - gap_hours : ORIGIN + 1] = np.nan
    assert remove_former_units(build_single_variable(0, row)) == is_converted


GALE_MARK = pytest.mark.xfail(strict=True, reason="without common hours, a gale resembles km/h")


@pytest.mark.parametrize(
    ("earlier_m_s", "later_m_s"),
    [(3, 10), (4, 15), (8, 1), (12, 2), pytest.param(5, 18, marks=GALE_MARK)],
)
def test_a_front_within_one_hour_is_no_change_of_unit(earlier_m_s, later_m_s):
    values = build_single_variable(2, np.where(IS_FUTURE, later_m_s, earlier_m_s))
    assert not remove_former_units(values)


@pytest.mark.xfail(strict=True, reason="a light wind in km/h resembles a front")
def test_a_light_wind_whose_unit_has_changed_is_ignored():
    row = build_weather()[2] / 2
    values = build_single_variable(2, np.where(IS_FUTURE, 3.6 * row, row))
    assert correct_forecast(values, 100 - 5 * row.clip(3))[1] == outcomes.UNIT_CHANGE


def build_forecast(hour, row):
    """Return an issue of the wind for the 48 hours from `hour`."""
    codes = encode_rows(build_single_variable(2, row)[:, hour : hour + 48])
    return Issue("", (FIRST_HOUR + hour) * 3600, FIRST_HOUR + hour, codes)


def read_regular_issues(earlier_row, newest_row):
    """Return the drivers of an issue every 6 hours. Only the newest issue has `newest_row`."""
    *earlier_hours, newest_hour = range(0, ORIGIN, 6)
    issues = [build_forecast(hour, earlier_row) for hour in earlier_hours]
    weather = ZoneWeather([*issues, build_forecast(newest_hour, newest_row)])
    batch = SeriesBatch(np.zeros((1, ORIGIN + 1), np.float32), FIRST_HOUR, 3600, "UTC")
    return build_grid(batch, ORIGIN, HORIZON).build_drivers(weather)


# The newest issue starts 5 hours before the origin.
@pytest.mark.parametrize("onset_hour", [-20, -11, -5, 1, 6])
@pytest.mark.parametrize("earlier_delay_hours", [0, 4])
def test_a_sudden_gale_in_regular_issues_is_no_change_of_unit(onset_hour, earlier_delay_hours):
    rows = (
        np.where(ORIGIN + onset_hour + delay <= HOURS, 20, 5) for delay in (earlier_delay_hours, 0)
    )
    drivers = read_regular_issues(*rows)
    assert isinstance(drivers, Drivers) and not drivers.has_unit_change


def test_a_sudden_gale_within_the_first_forecast_is_no_change_of_unit():
    row = np.where(HOURS > ORIGIN + 3, 20, build_weather()[2])
    assert correct_forecast(build_single_variable(2, row), 100 - 5 * row)[1] == USED


@pytest.mark.parametrize("factors", [(1, 3.6), (3.6, 1)])
@pytest.mark.parametrize(
    "scales", [0.5, np.interp(np.abs(HOURS - ORIGIN + 5), [2, 12], [0.1, 1])], ids=["light", "calm"]
)
def test_regular_issues_show_a_change_of_unit_in_a_weak_wind(scales, factors):
    row = scales * build_weather()[2]
    assert read_regular_issues(*(factor * row for factor in factors)) == outcomes.UNIT_CHANGE


@pytest.mark.parametrize(("usual_speed", "revised_speed"), [(4, 12), (12, 3), (5, 20)])
def test_a_revised_wind_is_no_change_of_unit(usual_speed, revised_speed):
    newest_row = np.interp(HOURS, [ORIGIN - 5, ORIGIN + 1], [usual_speed, revised_speed])
    drivers = read_regular_issues(np.full(len(HOURS), usual_speed), newest_row)
    assert isinstance(drivers, Drivers) and not drivers.has_unit_change


@pytest.mark.xfail(strict=True, reason="such a revision has the values of a conversion")
def test_a_wind_revised_from_its_first_hour_is_no_change_of_unit():
    drivers = read_regular_issues(np.full(len(HOURS), 4), np.full(len(HOURS), 11))
    assert isinstance(drivers, Drivers) and not drivers.has_unit_change
