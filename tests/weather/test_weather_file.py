from datetime import UTC, datetime

import pyarrow.csv
import pyarrow.parquet
import pytest

from meshfl.errors import InputError
from meshfl.readings.fleet_weather import find_weather_file, read_zones_in_subprocess
from meshfl.readings.weather_file import read_weather_file
from meshfl.synthetic.generator import generate_fleet
from meshfl.weather.wire.messages import Issue
from tests.support.commands import run_command

MIDNIGHT = int(datetime(2026, 3, 2, tzinfo=UTC).timestamp())
HOUR = MIDNIGHT // 3600
TEXT = """\
weather_zone,issue_time,timestamp,temperature_c,irradiance_w_m2
north,2026-03-02T00:00Z,2026-03-02T01:00Z,1.5,0
north,2026-03-02T00:00Z,2026-03-02T02:00Z,-2.5,60
007,,2026-03-02T00:00Z,10,
"""
EXPECTED = {
    "007": [Issue("007", MIDNIGHT, HOUR, (bytes([150]), b"", b""), 0)],
    "north": [Issue("north", MIDNIGHT, HOUR + 1, (bytes([133, 125]), bytes([0, 10]), b""))],
}


def read_text(tmp_path, text, *arguments):
    path = tmp_path / "weather.csv"
    path.write_text(text, "utf-8")
    return read_weather_file(path, *arguments)


@pytest.mark.parametrize(
    "text",
    [
        TEXT,
        "\ufeff" + TEXT.replace("\n", "\r\n"),
        "Forecast export\n\n" + TEXT + ",,,,\n",
        TEXT.replace(",", ";").replace(".5", ",5"),
        TEXT.replace("temperature_c", "Temperature (C)").replace("north", " north "),
        TEXT.replace("T02:00Z", "T03:00+01:00"),
        TEXT + TEXT.splitlines(keepends=True)[1],
        "".join(TEXT.splitlines(keepends=True)[index] for index in (0, 3, 2, 1)),
    ],
)
def test_a_file_as_people_save_it_gives_the_same_issues(tmp_path, text):
    assert read_text(tmp_path, text) == EXPECTED


def test_parquet_and_a_subprocess_give_the_same_issues(tmp_path):
    (tmp_path / "source.csv").write_text(TEXT)
    table = pyarrow.csv.read_csv(tmp_path / "source.csv")
    pyarrow.parquet.write_table(table, tmp_path / "weather.parquet")
    path = find_weather_file(tmp_path)
    assert read_weather_file(path) == EXPECTED
    assert read_zones_in_subprocess(path, ["north", "south"]) == {"north": EXPECTED["north"]}
    (tmp_path / "weather.csv").write_text(TEXT.replace("1.5", "warm"))
    with pytest.raises(InputError, match="has both"):
        find_weather_file(tmp_path)
    with pytest.raises(InputError, match="line 2: temperature_c 'warm' is not a number"):
        read_zones_in_subprocess(tmp_path / "weather.csv", ["north"])


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("-2.5", "270.65", "line 3: temperature_c '270.65' is not between -65 and 62"),
        (",60", ",-999", "line 3: irradiance_w_m2 '-999' is not between"),
        ("T02:00Z", "T02:00", "line 3: timestamp '2026-03-02T02:00' is not an ISO 8601"),
        ("2026-03-02T02:00Z", "", "line 3: timestamp '' is empty"),
        ("007", "", "line 4: weather_zone '' is empty"),
        ("007", "z" * 65, "line 4: .* has over 64 characters"),
        ("T02:00Z", "T01:00Z", "line 3: .* has other values in an earlier row"),
        ("issue_time", "issued", "has the column 'issued', but no column 'issue_time'"),
        ("weather_zone", "zone", "has the column 'zone', but no column 'weather_zone'"),
        ("temperature_c", "temperature_f", "no column 'temperature_c'"),
        ("temperature_c,irradiance_w_m2", "a,b", "has none of the columns"),
        (TEXT[TEXT.index("north") :], "", "has no row with a weather value"),
    ],
)
def test_an_invalid_file_gets_a_message_that_names_the_cause(tmp_path, old, new, message):
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, TEXT.replace(old, new))


def format_rows(issue_hour, values_by_hour):
    def format_hour(hour):
        return datetime.fromtimestamp(MIDNIGHT + hour * 3600, UTC).isoformat()

    issue_time = "" if issue_hour is None else format_hour(issue_hour)
    return "".join(f"{issue_time},{format_hour(h)},{v}\n" for h, v in values_by_hour.items())


def read_rows(tmp_path, rows, *arguments):
    return read_text(tmp_path, "issue_time,timestamp,wind_speed_m_s\n" + rows, *arguments)[""]


def test_fine_rows_are_averaged_and_only_a_forecast_is_interpolated(tmp_path):
    values = {0: 1, 0.5: 3, 3: 5, 9: 2, 16: 1}
    observed, forecast = read_rows(tmp_path, format_rows(0, values) + format_rows(None, values))
    assert forecast.codes[2] == bytes([8, 12, 16, 20, 18, 16, 14, 12, 10, 8, *[255] * 6, 4])
    assert observed.codes[2] == bytes([8, 255, 255, 20, *[255] * 5, 8, *[255] * 6, 4])
    assert observed.observation_delay == 1800


def test_a_forecast_keeps_60_hours_and_the_past_since_its_predecessor(tmp_path):
    rows = "".join(format_rows(hour, dict.fromkeys(range(-100, 100), 2)) for hour in (0, 6))
    first, second = read_rows(tmp_path, rows)
    assert (first.first_hour - HOUR, len(first.codes[2])) == (-100, 160)
    assert (second.first_hour - HOUR, len(second.codes[2])) == (0, 66)
    assert read_rows(tmp_path, rows, {"": MIDNIGHT - 7200})[0].first_hour - HOUR == -2


def test_parquet_times_without_a_zone_are_refused(tmp_path):
    table = pyarrow.table({"timestamp": [datetime(2026, 3, 2)], "temperature_c": [5.0]})
    pyarrow.parquet.write_table(table, tmp_path / "weather.parquet")
    with pytest.raises(InputError, match=r"row 1: timestamp .* has no time zone"):
        read_weather_file(tmp_path / "weather.parquet")


def test_a_run_warns_of_devices_whose_zone_has_no_forecast(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 3, days=3, scenario="uniform")
    zones = zip(fleet.device_ids, ["north", "North", "007"], strict=True)
    rows = [("device_id", "weather_zone"), *zones]
    (fleet.path / "devices.csv").write_text("\n".join(map(",".join, rows)))
    (fleet.path / "weather.csv").write_text(TEXT)
    result = run_command("simulate", fleet.path, "--rounds", 1)
    assert result.exit_code == 0
    assert "warning: 2 devices get no forecast from the weather file" in result.stderr


def test_irradiance_in_kilowatts_is_refused_and_darkness_is_not(tmp_path):
    def read_irradiance(values):
        return read_text(
            tmp_path, "issue_time,timestamp,irradiance_w_m2\n" + format_rows(0, values)
        )

    with pytest.raises(InputError, match=r"line 3: irradiance_w_m2 '0.8' .* convert kW/m2"):
        read_irradiance({6: 0.1, 12: 0.8, 18: 0})
    for values in {6: 0, 18: 0}, {5: 0, 6: 0.8}, {6: 0.8, 18: 30}:
        assert read_irradiance(values)


def test_a_point_that_may_group_the_digits_of_an_irradiance_is_refused(tmp_path):
    text = "timestamp;irradiance_w_m2\n2026-03-02T11:00Z;{}\n2026-03-02T12:00Z;1.020\n"
    with pytest.raises(InputError, match=r"line 3: irradiance_w_m2 '1.020' is ambiguous"):
        read_text(tmp_path, text.format(960))
    assert read_text(tmp_path, text.format("12.000"))[""][0].codes[1] == bytes([2, 0])


def test_observations_are_divided_into_days(tmp_path):
    issues = read_rows(tmp_path, format_rows(None, dict.fromkeys(range(-2, 30), 2)))
    assert [(issue.issue_time - MIDNIGHT) // 3600 for issue in issues] == [-1, 23, 29]


@pytest.mark.parametrize("name", ["Ozone", "total_ozone_du", "Time zone"])
def test_a_column_of_another_quantity_is_no_misspelled_zone(tmp_path, name):
    assert read_text(tmp_path, f"timestamp,temperature_c,{name}\n2026-03-02T00:00Z,10,1\n")[""]
