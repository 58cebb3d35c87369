"""Which instant a row of an export refers to."""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as parquet
import pytest

from meshfl.errors import InputError
from tests.readings.exports import UTC, ZURICH, build_rows, import_csv, import_file, run_import


def build_table(header, times):
    return f"{header};kW\n" + "".join(f"{time};{load}\n" for load, time in enumerate(times, 1))


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("Reading Date and End Time", "20-02-2024 08:30", "20-02-2024 09:00"),
        ("Intervallende", "20.02.2024 08:30", "20.02.2024 09:00"),
        ("Date de fin", "20/02/2024 08:30", "20/02/2024 09:00"),
        ("periodEnd", "2024-02-20 08:29:59", "2024-02-20 08:59:59"),
        ("Datum;Uhrzeit bis", "20.02.2024;08:30", "20.02.2024;09:00"),
        ("Datum;bis;von", "20.02.2024;08:30;08:00", "20.02.2024;09:00;08:30"),
        ("Fin;Début", "20/2/2024 8:30;20/2/2024 8:00", "20/2/2024 9:00;20/2/2024 8:30"),
        ("Päivä;Klo", "20.2.2024;8:00-8:30", "20.2.2024;8:30-9:00"),
        ("Jour;Heure", "20/02/2024;08h00", "20/02/2024;08h30"),
        ("Date;Time", "45342;08:00", "45342;08:30"),
        ("Date;Time", "20240220;0800", "20240220;0830"),
        ("Period", "2/20/24 8:00 AM to 2/20/24 8:30 AM", "2/20/24 8:30 AM to 2/20/24 9:00 AM"),
        ("Zeitraum", "20.02.2024 08:00 - 08:30", "20.02.2024 08:30 - 09:00"),
        ("Zeitraum", "20.02.2024 08:00-08:30", "20.02.2024 08:30-09:00"),
        ("Period", "2024-02-20 08:00-08:30", "2024-02-20 08:30-09:00"),
        ("Span", "2024-02-20T07:00Z/2024-02-20T07:30Z", "2024-02-20T07:30Z/2024-02-20T08:00Z"),
        ("Time", "2024-02-20 03:00-04:00", "2024-02-20 03:30-04:00"),
        ("Time (UTC+2)", "2024-02-20 09:00", "2024-02-20 09:30"),
        ("DateTimeUTC", "2024-02-20 07:00", "2024-02-20 07:30"),
    ],
)
def test_time_columns(tmp_path, header, first, second):
    rows = import_csv(tmp_path, build_table(header, [first, second]), ZURICH)
    assert rows == build_rows("export", "2024-02-20T07:00Z", 30, [1, 2])


@pytest.mark.parametrize(
    ("start", "numbers", "minutes"),
    [
        ("2024-02-20T00:00+01:00", range(1, 25), 60),
        ("2024-02-20T00:00+01:00", range(24), 60),
        ("2024-02-20T00:00+01:00", range(1, 97), 15),
        ("2024-03-31T00:00+01:00", range(1, 24), 60),
        ("2024-03-31T00:00+01:00", [1, 2, *range(4, 25)], 60),
        ("2024-10-27T00:00+02:00", range(1, 26), 60),
        ("2024-10-27T00:00+02:00", range(1, 51), 30),
    ],
)
def test_numbered_intervals(tmp_path, start, numbers, minutes):
    next_date = datetime.fromordinal(datetime.fromisoformat(start).toordinal() + 1).date()
    times = [f"{start[:10]};{number}" for number in numbers]
    times += [f"{next_date};{numbers[0] + index}" for index in range(1440 // minutes)]
    rows = import_csv(tmp_path, build_table("Fecha;Periodo", times), ZURICH)
    assert rows == build_rows("export", start, minutes, range(1, len(times) + 1))


@pytest.mark.parametrize(
    ("start", "hour_count"),
    [
        ("2024-02-20T00:00+01:00", 24),
        ("2024-03-31T00:00+01:00", 23),
        ("2024-10-27T00:00+02:00", 25),
    ],
)
def test_row_per_day_with_numbered_columns(tmp_path, start, hour_count):
    loads = range(1, hour_count + 1)
    header = ",".join(f"HE{hour:02}" for hour in range(1, 26))
    text = f"Date,{header}\n{start[:10]},{','.join(map(str, loads))}\n"
    assert import_csv(tmp_path, text, ZURICH) == build_rows("export", start, 60, loads)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (",,,0", []),
        ("5,6,,0.0", [5, 6, None, 0]),
        ("0,,,", [0]),
        ("5,0,0,0", [5, 0, 0, 0]),
        ("5,6", [5, 6]),
        ("5,6,7,8,,", [5, 6, 7, 8]),
    ],
)
def test_incomplete_day_rows(tmp_path, cells, expected):
    text = f"Date,6:00,12:00,18:00,24:00\n2024-02-20,1,2,3,4\n2024-02-21,{cells}\n"
    rows = import_csv(tmp_path, text, UTC)
    assert rows == build_rows("export", "2024-02-20T00:00Z", 360, [1, 2, 3, 4, *expected])


@pytest.mark.parametrize(
    ("title", "date"), [("", "2024-03-31"), ("", "2024-10-27"), ("Time zone: UTC\n", "2024-07-20")]
)
def test_clock_that_differs_from_the_fleet_zone(tmp_path, title, date):
    text = title + build_table("time", [f"{date} 0{hour}:00" for hour in (1, 2, 3)])
    with pytest.raises(InputError, match="--clock-zone"):
        import_csv(tmp_path, text, ZURICH)
    rows = import_csv(tmp_path, text, f"{ZURICH} --clock-zone UTC")
    assert rows == build_rows("export", f"{date}T01:00Z", 60, [1, 2, 3])
    assert "Europe/Zurich" in (tmp_path / "fleet/fleet.json").read_text()


def test_confirmed_clock_leaves_the_second_autumn_hour_as_a_gap(tmp_path):
    text = build_table("time", [f"2024-10-27 0{hour}:00" for hour in (1, 2, 3)])
    rows = import_csv(tmp_path, text, "--clock-zone Europe/Zurich")
    assert rows == build_rows("export", "2024-10-27T01:00+02:00", 60, [1, 2, None, 3])


@pytest.mark.parametrize(
    ("is_int96", "flags", "offset"),
    [(True, "", "Z"), (True, "--clock-zone Europe/Zurich", "+01:00"), (False, "", "+01:00")],
)
def test_parquet_timestamps_without_a_zone(tmp_path, is_int96, flags, offset):
    table = pa.table({"timestamp": [datetime(2024, 2, 20, 8)], "load_kw": [1.0], "tags": [[1]]})
    parquet.write_table(table, tmp_path / "m.parquet", use_deprecated_int96_timestamps=is_int96)
    rows = import_file(tmp_path / "m.parquet", f"{ZURICH} {flags}")
    assert rows == build_rows("m", f"2024-02-20T08:00{offset}", 15, [1])


def test_outlying_dates_are_set_aside_and_reported(tmp_path):
    dates = ["2024-02-20 08:00", "2024-02-20 08:15", "1970-01-01 00:00", "2090-01-01 00:00"]
    rows = import_csv(tmp_path, build_table("time", [*dates, "9999-12-31 00:00"]), ZURICH)
    assert rows == build_rows("export", "2024-02-20T07:00Z", 15, [1, 2])
    output = run_import(tmp_path / "export.csv", "-o", tmp_path / "other", *ZURICH.split())
    assert "3 readings with outlying dates" in output


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("prefix", ["2024-02-20 00:00:", "20.02.2024 00:00:", "17083872"])
def test_readings_at_1_hz_near_the_half_second_are_no_duplicates(tmp_path, prefix, direction):
    def import_seconds(seconds):
        text = build_table("time", [f"{prefix}{second:06.3f}" for second in seconds[::direction]])
        return [load for *_, load in import_csv(tmp_path, text, UTC)]

    with pytest.raises(InputError, match="--duplicates"):
        import_seconds([0.51, 0.53])
    assert import_seconds([0.49, 1.51, 2.49, 3.49]) == [1, 2.5, 4][::direction]
