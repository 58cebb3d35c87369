from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec import structs

from meshfl.api import InputError, simulate_fleet
from meshfl.learning.forecaster import MAX_FORECAST_PEAKS
from meshfl.learning.rounding import round_readings
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.report.served_replay import replay_served_loads
from meshfl.synthetic.generator import generate_fleet
from meshfl.weather.issues import MISSING_CODE, select_retained_issues

DAY = 96
ORIGINS = np.arange(22 * DAY, 35 * DAY, 107)


class Sample:
    """The devices of a generated fleet with solar generation."""

    def __init__(self, fleet):
        self.fleet = fleet
        rows = [row for row, label in enumerate(fleet.load_labels()) if "solar" in label][:6]
        self.series, zones = fleet.load_series(rows), fleet.load_weather_zones()
        self.issues = [fleet.load_weather()[zones[fleet.device_ids[row]]] for row in rows]

    def get_time(self, origin):
        return (self.series.first_step + int(origin)) * 900

    def forecast_loads(self, select_issues=list, origins=ORIGINS, series=None, horizon=DAY):
        weathers = [ZoneWeather(select_issues(issues)) for issues in self.issues]
        series = series or self.series
        return np.array(replay_served_loads(series, np.array(origins), horizon, None, weathers))

    def score_loads(self, loads):
        """Return the error of the median, and the coverage of the interval."""
        actual = self.series.values[:, ORIGINS + np.arange(1, DAY + 1)[:, None]]
        scales = np.nanmean(np.abs(self.series.values), axis=1)[:, None, None]
        is_covered = (loads[2] <= actual) & (actual <= loads[3])
        return np.nanmean(np.abs(loads[1] - actual) / scales), is_covered[actual == actual].mean()


@pytest.fixture(scope="module")
def sample(tmp_path_factory):
    return Sample(generate_fleet(tmp_path_factory.mktemp("fleet"), 60, days=38, weather=True))


@pytest.fixture(scope="module")
def plain_loads(sample):
    return sample.forecast_loads(lambda _: [])


def shift_issues(issues, hours):
    return [
        structs.replace(i, issue_time=i.issue_time + 3600 * hours, first_hour=i.first_hour + hours)
        for i in issues
    ]


def test_weather_lowers_the_error_and_keeps_the_coverage(sample, plain_loads):
    loads = sample.forecast_loads()
    (error, coverage), (plain_error, plain_coverage) = map(sample.score_loads, (loads, plain_loads))
    assert error < 0.95 * plain_error and coverage > plain_coverage - 0.02
    assert (loads[2] <= loads[1]).all() and (loads[1] <= loads[3]).all()


def test_late_or_unrelated_weather_does_no_harm(sample, plain_loads):
    plain_error, plain_coverage = sample.score_loads(plain_loads)
    error, coverage = sample.score_loads(sample.forecast_loads(lambda issues: issues[::8]))
    assert error < plain_error and coverage > plain_coverage - 0.02
    # One series of unrelated weather can match a load by chance for weeks.
    scores = [
        sample.score_loads(sample.forecast_loads(partial(shift_issues, hours=24 * days)))
        for days in (3, 6, 9, 12)
    ]
    assert max(error for error, _ in scores) < 1.01 * plain_error
    error, coverage = np.mean(scores, axis=0)
    assert error < 1.005 * plain_error and coverage > plain_coverage - 0.01


@pytest.mark.xfail(strict=True, reason="unrelated weather can match a load by chance")
def test_weather_that_matches_by_chance_does_no_harm(sample, plain_loads):
    loads = sample.forecast_loads(partial(shift_issues, hours=9 * 24))
    actual = sample.series.values[:, ORIGINS + np.arange(1, DAY + 1)[:, None]]
    errors, plain_errors = (np.nanmean(np.abs(x[1] - actual), (1, 2)) for x in (loads, plain_loads))
    assert (errors < 1.002 * plain_errors).all()


def test_a_forecast_in_fahrenheit_counts_as_one_without_temperatures(sample):
    origin = 30 * DAY

    def forecast_with_temperatures(convert_codes):
        def edit_issue(issue):
            if issue.issue_time < sample.get_time(origin):
                return structs.replace(issue, codes=tuple(codes[:12] for codes in issue.codes))
            return structs.replace(issue, codes=(convert_codes(issue.codes[0]), *issue.codes[1:]))

        return sample.forecast_loads(lambda issues: map(edit_issue, issues), [origin + 24])

    def convert_to_fahrenheit(codes):
        return bytes(min(round(1.8 * code - 40), MISSING_CODE - 1) for code in codes)

    fahrenheit = forecast_with_temperatures(convert_to_fahrenheit)
    assert (fahrenheit != forecast_with_temperatures(bytes)).any()
    np.testing.assert_array_equal(fahrenheit, forecast_with_temperatures(lambda _: b""))


def test_leads_without_weather_are_unchanged(sample):
    origin = 30 * DAY
    plain = sample.forecast_loads(lambda _: [], [origin])

    def forecast_with_age(hours):
        max_time = sample.get_time(origin) - hours * 3600
        return sample.forecast_loads(lambda x: [i for i in x if i.issue_time <= max_time], [origin])

    np.testing.assert_array_equal(forecast_with_age(60), plain)
    late = forecast_with_age(48)
    np.testing.assert_array_equal(late[:, :, 48:], plain[:, :, 48:])
    assert (late[:, :, :40] != plain[:, :, :40]).any()
    short = sample.forecast_loads(lambda issues: issues[4 * 25 :], [origin])
    np.testing.assert_array_equal(short, plain)


def test_later_issues_and_observations_have_no_effect(sample):
    origin = 30 * DAY + 21
    time = sample.get_time(origin)

    def convert_past(issues, last_time):
        """Replace all forecasts before the newest known one with observations to `last_time`."""
        hours = range(issues[0].first_hour, last_time // 3600 + 1)
        codes = [bytes(i.codes[v][h] for i in issues for h in range(6)) for v in range(2)]
        observed = structs.replace(
            issues[0],
            issue_time=last_time,
            codes=(codes[0][: len(hours)], codes[1][: len(hours)], b""),
            observation_delay=0,
        )
        return [observed, *(i for i in issues if time - 6 * 3600 < i.issue_time <= last_time)]

    def select_known(issues):
        return select_retained_issues(issue for issue in issues if issue.issue_time <= time)

    expected = sample.forecast_loads(select_known, [origin])
    np.testing.assert_array_equal(sample.forecast_loads(list, [origin]), expected)
    known, extended = (
        sample.forecast_loads(lambda issues, last=last: convert_past(issues, last), [origin])
        for last in (time, time + 86_400)
    )
    np.testing.assert_array_equal(known, extended)
    assert (known != sample.forecast_loads(lambda _: [], [origin])).any()
    weather = ZoneWeather(convert_past(sample.issues[0], time + 86_400)[:1])
    values = weather.read_hours(time, range(time // 3600, time // 3600 + 2))
    assert np.isnan(values[0]).tolist() == [False, True]


def test_a_forecast_depends_only_on_its_own_rounded_readings(sample):
    origins = ORIGINS[:2]
    expected = sample.forecast_loads(origins=origins)
    rounded = replace(sample.series, values=round_readings(sample.series.values))
    np.testing.assert_array_equal(sample.forecast_loads(origins=origins, series=rounded), expected)
    weather = ZoneWeather(sample.issues[0])
    shared = replay_served_loads(sample.series, origins, DAY, None, [weather] * 6)
    single = replace(sample.series, values=sample.series.values[:1, : origins[0] + 1])
    alone = replay_served_loads(single, origins[:1], DAY, None, [weather])
    np.testing.assert_array_equal(alone, np.array(shared)[:, :1, :, :1])


def test_faulty_sensors_and_extreme_weather_keep_the_bound(sample):
    origin, values = 30 * DAY, sample.series.values.copy()
    values[0], values[1], values[2, : origin - 3 * DAY] = 0, 7, np.nan
    values[3, origin - 2 * DAY :] = 0
    values[4, ::2], values[5, origin - 5] = np.nan, 1e7
    series, random = replace(sample.series, values=values), np.random.default_rng(0)

    def replace_newest(issues):
        codes = random.choice([0, 254, MISSING_CODE], (3, 60), p=[0.45, 0.45, 0.1]).astype("u1")
        return [*issues[:120], structs.replace(issues[120], codes=tuple(map(bytes, codes)))]

    loads, plain = (
        sample.forecast_loads(select, [origin], series) for select in (replace_newest, lambda _: [])
    )
    np.testing.assert_array_equal(loads[:, :3], plain[:, :3])
    is_limited = np.abs(loads[1] - plain[1]) <= 0.501 * (plain[3] - plain[2])
    lowest, highest = (f(values[:, :origin], axis=1)[:, None, None] for f in (np.nanmin, np.nanmax))
    assert is_limited[3].all()
    assert (is_limited | ((lowest <= loads[1]) & (loads[1] <= highest))).all()
    limits = MAX_FORECAST_PEAKS * 1.01 * np.nanmax(np.abs(values[:, : origin + 1]), axis=1)
    assert (np.abs(loads) <= limits[:, None, None]).all()


@pytest.mark.parametrize(
    ("factor", "horizon"), [(1, 1), (1, 192), (3, 5), (4, 48), (24, 8), (96, 2)]
)
def test_every_step_and_horizon_has_a_finite_forecast(sample, factor, horizon):
    series = sample.series
    values = np.nan_to_num(series.values).reshape(6, -1, factor).mean(axis=2)
    coarse = replace(
        series, values=values, first_step=series.first_step // factor, step_seconds=900 * factor
    )
    loads, plain = (
        sample.forecast_loads(select, [(30 * DAY + 48) // factor], coarse, horizon)
        for select in (list, lambda _: [])
    )
    assert np.isfinite(loads).all() and (loads != plain).any() == (factor < 96)


def test_predictions_use_the_weather_file_of_the_fleet(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 8, days=10, weather=True)

    def simulate_predictions():
        path = tmp_path / "predictions.parquet"
        simulate_fleet(fleet.path, rounds=1, train_fraction=0.96, predictions_path=path)
        return pq.read_table(path).to_pylist()

    rows = simulate_predictions()
    used_rows = [row for row in rows if row["weather_issue_time"]]
    ages = [(row["origin"] - row["weather_issue_time"]).total_seconds() for row in used_rows]
    assert ages and all(0 <= age < 21_600 for age in ages)
    (fleet.path / "weather.parquet").unlink()
    plain_rows = simulate_predictions()
    assert all(row["weather_issue_time"] is None for row in plain_rows)
    pairs = zip(rows, plain_rows, strict=True)
    assert [row for row, plain in pairs if row["median_kw"] != plain["median_kw"]] == used_rows
    (fleet.path / "weather.csv").write_text("timestamp,temperature_c\n2025-04-07T00:00Z,4\n")
    with pytest.raises(InputError, match="no row has the weather_zone of a device"):
        simulate_predictions()
