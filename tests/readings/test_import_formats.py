"""Workbooks, archives, encodings and NEM12."""

import gzip
import zipfile
from datetime import date, datetime, time

import pytest
from openpyxl import Workbook

from meshfl.errors import InputError
from tests.readings.exports import UTC, build_rows, import_csv, import_file

START = "2024-02-20T00:00Z"
TABLE = "Début;Puissance (kW)\n20/02/2024 00:00;1,5\n"
METER_RECORD = "200,N1,E1,1,E1,N,S,kWh,30,\n"
DAY_RECORD = f"300,20240220,{'1,' * 48}V,,,\n"


def write_workbook(path, rows_by_sheet):
    workbook = Workbook()
    for name, rows in rows_by_sheet.items():
        sheet = workbook.create_sheet(name)
        for row in rows:
            sheet.append(row)
    workbook.save(path)
    return path


def test_workbook_with_cover_sheet_title_and_typed_cells(tmp_path):
    rows = [
        [None, "Load report"],
        [],
        [None, "Meter", "Date", "Time", "Energy\n(kWh)"],
        [None, 4711, date(2024, 2, 20), time(0, 0), 1.125],
        [None, 4711, date(2024, 2, 20), time(0, 15), 2],
    ]
    path = write_workbook(tmp_path / "Report.XLSX", {"Cover": [["Utility", "x"]], "Data": rows})
    assert import_file(path, UTC) == build_rows("4711", START, 15, [4.5, 8])


def test_sheets_may_be_meters_or_periods(tmp_path):
    sheets = {
        name: [["Time", "kW"], [datetime(2024, 2, 20, hour), 3]] for hour, name in enumerate("ab")
    }
    path = write_workbook(tmp_path / "site.xlsx", sheets)
    with pytest.raises(InputError, match="--meter-sheets"):
        import_file(path, UTC)
    assert [row[0] for row in import_file(path, f"{UTC} --meter-sheets")] == ["a", "b"]
    assert import_file(path, f"{UTC} --sheet a --sheet b") == build_rows("site", START, 60, [3, 3])


def test_archive_members_are_files(tmp_path):
    with zipfile.ZipFile(tmp_path / "all.zip", "w") as archive:
        archive.writestr("2024/a.csv", TABLE)
        archive.writestr("b.csv.gz", gzip.compress(TABLE.encode()))
        archive.writestr("nem12#1", METER_RECORD + DAY_RECORD)
        archive.writestr("__MACOSX/._a.csv", b"\xff")
        archive.writestr("README.txt", "About")
    assert import_file(tmp_path / "all.zip", UTC) == [
        *build_rows("N1", "2024-02-20T00:00+10:00", 30, [2] * 48),
        *build_rows("a", START, 15, [1.5]),
        *build_rows("b", START, 15, [1.5]),
    ]


@pytest.mark.parametrize("encoding", ["windows-1252", "utf-16"])
def test_other_encodings_need_the_flag(tmp_path, encoding):
    path = tmp_path / "a.csv"
    path.write_text(TABLE, encoding)
    with pytest.raises(InputError, match="--encoding"):
        import_file(path, UTC)
    assert import_file(path, f"{UTC} --encoding {encoding}") == build_rows("a", START, 15, [1.5])


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("usage.xml", '<?xml version="1.0"?><feed/>', "is XML"),
        ("usage.json", '[\n {"time": 1}]', "is JSON"),
        ("usage.zip", TABLE, "not a readable archive"),
        ("usage.xlsx", TABLE, "not a readable workbook"),
        ("a.csv", "100,NEM13,202402200000,A,B\n", "NEM13"),
        ("a.csv", f"{METER_RECORD}300,20240220,{'1,' * 288}A\n", "line 2.*288 values for 48"),
        ("a.csv", f"{METER_RECORD}300,20240220,{'1,' * 47}A\n", "47 values for 48"),
        ("a.csv", f"{METER_RECORD}{DAY_RECORD}400,1,49,N\n", "line 3.*400 record"),
    ],
)
def test_unreadable_files_name_the_cause(tmp_path, name, content, message):
    (tmp_path / name).write_text(content)
    with pytest.raises(InputError, match=message):
        import_file(tmp_path / name, UTC)


@pytest.mark.parametrize("delimiter", ",;")
def test_nem12_null_intervals_are_gaps(tmp_path, delimiter):
    text = f"{METER_RECORD}{DAY_RECORD}400,1,2,A,,\n400,3,47,N,,\n400,48,48,S14,,\n900\n"
    expected = build_rows("N1", "2024-02-20T00:00+10:00", 30, [2, 2, *[None] * 45, 2])
    assert import_csv(tmp_path, text.replace(",", delimiter)) == expected
