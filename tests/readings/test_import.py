from functools import partial

import pytest
from numpy.testing import assert_array_equal

from meshfl.errors import InputError
from meshfl.readings.fleet import open_fleet
from meshfl.readings.topology import read_devices
from meshfl.synthetic.generator import generate_fleet
from tests.readings.exports import UTC, ZURICH, build_rows, import_csv, run_import

HEADER = "device_id,timestamp,load_kw\n"


@pytest.fixture
def import_text(tmp_path):
    return partial(import_csv, tmp_path)


def test_untidy_long_table_of_energy(import_text):
    text = (
        "\ufeffTrial data,,,\r\nCreated,2014-01-01,,\r\n\r\n"
        "LCLid,stdorToU, DATETIME ,KWH/hh (per half hour) \r\n"
        "007,Std,2013-01-01 01:00:00.0000000, 0.5 \r\n"
        "007,Std,2013-01-01 00:00:00.0000000, 0.25 \r\n"
        "007,Std,2013-01-01 00:00:00.0000000, 0.25 \r\n"
        "007,Std,2013-01-01 00:30:00.0000000,Null\r\n,,,\r\n"
    )
    assert import_text(text, UTC) == build_rows("007", "2013-01-01T00:00Z", 30, [0.5, None, 1])


def test_column_per_meter_with_decimal_commas(import_text):
    text = '"";"MT_1";"MT_2 (MW)"\r"2014-07-01 00:15:00";1.234,5;2\r"2014-07-01 00:30:00";0,5;\r'
    assert import_text(text, "--time-zone Europe/Lisbon --interval-label end") == [
        *build_rows("MT_1", "2014-06-30T23:00Z", 15, [1234.5, 0.5]),
        *build_rows("MT_2", "2014-06-30T23:00Z", 15, [2000]),
    ]


@pytest.mark.parametrize(
    ("columns", "values"),
    [
        ("24:00,08:00,16:00", "3,1,2"),
        ("8:00,16:00,0:00", "1,2,3"),
        ("00:00,08:00,16:00", "1,2,3"),
        ("16:00-24:00,00:00 - 08:00,08:00-16:00", "3,1,2"),
    ],
)
def test_row_per_day(import_text, columns, values):
    text = f"Year,Zone Substation,Date,Unit,{columns},Total\n2022,Epping,01MAY2022,MW,{values},6\n"
    expected = build_rows("Epping", "2022-05-01T00:00+10:00", 480, [1000, 2000, 3000])
    assert import_text(text, "--time-zone Australia/Sydney") == expected


def test_channels_give_net_load_and_a_day_may_be_split(import_text):
    text = (
        "Solar homes\nCustomer,Postcode,Consumption Category,date,12:00,24:00\n"
        "1,2076,GC,13/07/2012,24,\n1,2076,GC,13/07/2012,,36\n"
        "1,2076,CL,13/07/2012,12,0\n1,2076,GG,13/07/2012,0,48\n"
    )
    assert import_text(text, f"{UTC} --unit kwh") == build_rows(
        "1", "2012-07-13T00:00Z", 720, [3, -1]
    )


def test_nem12(import_text):
    text = "100,NEM12,202401020000,A,B\n"
    for suffix, unit, value in [("E1", "KWH", "2,"), ("B1", "Wh", "500,"), ("Q1", "kVArh", "9,")]:
        text += f"200,N1,E1B1Q1,1,{suffix},N,S,{unit},30,\n300,20240101,{value * 48}A,,,\n"
    assert import_text(text + "900\n") == build_rows("N1", "2024-01-01T00:00+10:00", 30, [3] * 48)


@pytest.mark.parametrize(
    ("timestamp", "flags"),
    [
        *[(text, "") for text in ("2024-02-01T14:15:00+01:00", "2024-02-01 13:15 UTC")],
        *[(text, "") for text in ("1706793300", "1706793300000", "20240201T131500Z")],
        *[(text, UTC) for text in ("1.2.2024 13:15", "2024/02/01 13:15", "01-Feb-24 13:15")],
        *[(text, UTC) for text in ('"Thu, February 1, 2024 1:15 PM"', "45323.55208333")],
        ("01/02/2024 13:15", f"{UTC} --day-first"),
        ("2/1/24 1:15 pm", f"{UTC} --month-first"),
    ],
)
def test_timestamp_spellings(import_text, timestamp, flags):
    rows = import_text(f"{HEADER}a,{timestamp},1\n", flags)
    assert rows == build_rows("a", "2024-02-01T13:15Z", 15, [1])


@pytest.mark.parametrize(
    ("date", "times", "label", "start"),
    [
        ("2024-10-27", "1:30,2:00,2:30,2:00,2:30,3:00", "start", "01:30+02:00"),
        ("2024-10-27", "1:30,2:00,2:30,2:00 b,2:30 b,3:00", "start", "01:30+02:00"),
        ("2024-10-27", "2:00,2:30,2:00,2:30,3:00,3:30", "end", "01:30+02:00"),
        ("2024-10-27", "2:00,2:30,3:00,2:30,3:00,3:30", "end", "01:30+02:00"),
        ("2024-03-31", "1:00,1:30,3:00,3:30", "start", "01:00+01:00"),
        ("2024-03-31", "1:30,2:00,3:30,4:00", "end", "01:00+01:00"),
        ("2024-03-31", "1:30,3:00,3:30,4:00", "end", "01:00+01:00"),
    ],
)
@pytest.mark.parametrize("direction", [1, -1])
def test_clock_changes_give_a_continuous_series(import_text, date, times, label, start, direction):
    lines = [f"a,{date} {time},{index}\n" for index, time in enumerate(times.split(","))]
    rows = import_text(HEADER + "".join(lines[::direction]), f"{ZURICH} --interval-label {label}")
    assert rows == build_rows("a", f"{date}T{start}", 30, range(len(lines)))


def test_padding_in_the_skipped_hour_is_dropped(import_text):
    text = "Date,Time,Power (W)\n2024-03-31,01:00,1000\n2024-03-31,02:00,0\n2024-03-31,03:00,2000"
    assert import_text(text, ZURICH) == build_rows("export", "2024-03-31T00:00Z", 60, [1, 2])


def test_energy_follows_a_change_of_interval(import_text):
    minutes = [*range(0, 600, 30), *range(600, 900, 15)]
    lines = [
        f"m,{1_704_067_200 + 60 * minute},{2 if minute < 600 else 1},9\n" for minute in minutes
    ]
    flags = "--device-column p --timestamp-column q --value-column r --unit kWh"
    assert {load for *_, load in import_text("P,Q,R,S\n" + "".join(lines), flags)} == {4}


@pytest.mark.parametrize(("policy", "expected"), [("first", 1), ("last", 3), ("mean", 2)])
def test_duplicate_policies(import_text, policy, expected):
    text = HEADER + "a,2024-01-01T00:00Z,1\na,2024-01-01T01:00+01:00,3\n"
    assert [load for *_, load in import_text(text, f"--duplicates {policy}")] == [expected]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER + "a,2024-01-01 00:00,1\n", "--time-zone"),
        (HEADER + "a,01/02/2024 00:00Z,1\n", "line 2.*--day-first"),
        (HEADER + "a,2024-02-30T00:00Z,1\n", "line 2.*not a valid date"),
        (HEADER + "a,2024-01-01T24:00Z,1\n", "--interval-label"),
        (HEADER + 'a,2024-01-01T00:00Z,"1,234"\n', "line 2.*--decimal"),
        (HEADER + "a,2024-01-01T00:00Z,1\na,2024-01-01T00:00Z,2\n", "--duplicates"),
        (HEADER + "a,2024-01-01T00:00Z,1\na,2024-01-02T00:00Z,High\n", "line 3: 'High'"),
        (HEADER + "a,2024-01-01T00:00Z,1,5\n", "line 2: the row .* is malformed"),
        (HEADER + ",2024-01-01T00:00Z,1\n", "without a meter"),
        (HEADER + "a,,1\n", "without a timestamp"),
        (HEADER, "no readings"),
        ("", "no header"),
        ("meter,date,8:00,0:00,16:00\na,2024-01-01,1,2,3\n", "--interval-label"),
        ("meter,time,kwh\na,2024-01-01T00:00Z,1\n", "--interval-minutes"),
        ("meter,time,inside_kw,outside_kw\na,2024-01-01T00:00Z,1,2\n", "--value-column"),
        ("meter,time,value,unit\na,2024-01-01T00:00Z,1,kvar\n", "--unit"),
    ],
)
def test_ambiguous_or_invalid_export_names_the_fix(tmp_path, import_text, text, message):
    with pytest.raises(InputError, match=message):
        import_text(text)
    assert [path.name for path in tmp_path.iterdir()] == ["export.csv"]


def test_parquet_with_given_or_synthesized_mesh(tmp_path):
    source = generate_fleet(tmp_path / "source", 30, days=3, write_readings=True)
    arguments = (source.path / "readings.parquet", "--output", tmp_path / "fleet")
    output = run_import(*arguments)
    assert "synthesized" in output and "with negative load" in output
    with pytest.raises(InputError, match="--overwrite"):
        run_import(*arguments)
    with pytest.raises(InputError, match="replace its input"):
        run_import(*arguments[:2], source.path, "--overwrite")
    flags = [f"--{name}={source.path / name}.csv" for name in ("devices", "links", "labels")]
    assert "synthesized" not in run_import(*arguments, "--overwrite", *flags)
    fleet = open_fleet(tmp_path / "fleet")
    assert_array_equal(fleet.links, source.links)
    assert_array_equal(fleet.positions, source.positions)
    assert_array_equal(fleet.load_series(range(30)).values, source.load_series(range(30)).values)
    assert fleet.load_labels() == source.load_labels()


def test_remarks_are_not_a_meter_and_accounting_signs_are_negative(import_text):
    text = "time,a10,Remarks\n2024-01-01T00:00Z,(1.5),checked\n2024-01-01T01:00Z,2.5-,\n"
    assert import_text(text) == build_rows("a10", "2024-01-01T00:00Z", 60, [-1.5, -2.5])


def test_device_list_may_have_grouped_digits_and_trailing_delimiters(tmp_path):
    (tmp_path / "devices.csv").write_text('device_id;x;y\n="007";1.234,5;2 000;\nb;0,5;1;\n')
    device_ids, positions = read_devices(tmp_path / "devices.csv")
    assert device_ids == ["007", "b"]
    assert positions.tolist() == [[1234.5, 2000], [0.5, 1]]
