"""Quotes, line breaks, error values and invisible characters in the cells of an export."""

import pytest

from meshfl.errors import InputError
from meshfl.readings import tables
from tests.readings.exports import UTC, build_rows, import_csv

START = "2024-02-20T00:00Z"


def build_remarks(remarks_by_hour):
    lines = [f"2024-02-20 {h}:00,{h % 3},{remarks_by_hour.get(h, '')}\n" for h in range(24)]
    return "Time,kW,Remark\n" + "".join(lines)


@pytest.mark.parametrize("block_bytes", [50, 1 << 20])
@pytest.mark.parametrize("remarks", [{3: '"open'}, {3: '"open', 9: '"open'}, {3: '"', 4: '"'}])
def test_an_unclosed_quote_names_its_line(tmp_path, monkeypatch, remarks, block_bytes):
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", block_bytes)
    with pytest.raises(InputError, match=r"line 5.*quote"):
        import_csv(tmp_path, build_remarks(remarks), UTC)


@pytest.mark.parametrize("block_bytes", [31, 50, 1 << 20])
@pytest.mark.parametrize(
    "remark",
    ['"a\nb, c\n"', '"a\nUnit 4, Mill Lane, Ely"', '"a ""b""\r\nc"', '5" pipe', '"a,"', '""'],
)
def test_closed_quotes_lose_no_row(tmp_path, monkeypatch, remark, block_bytes):
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", block_bytes)
    rows = import_csv(tmp_path, build_remarks(dict.fromkeys(range(24), remark)), UTC)
    assert rows == build_rows("export", START, 60, [0, 1, 2] * 8)


@pytest.mark.parametrize(
    "head",
    [
        'Meter;Time;"Load\n(MW)"',
        '\ufeff"Meter\r\nID";"Time\n(UTC)";"Load\n\n(MW)"',
        '"Open title\n"Meter";"Time";"Load (MW)"',
        '"Open title\nMeter;Time;Load (MW)',
        "Kunde;Werk Nord\nBeginn;20.02.2024\nEnde;21.02.2024\n\nMeter;Time;MW",
        "Kunde;Werk Nord;\nBeginn;2024-02-20;\nMeter;Time;MW",
    ],
)
def test_wrapped_headers_and_title_lines(tmp_path, head):
    rows = import_csv(tmp_path, f"{head}\nM1;2024-02-20 00:00;2\n", UTC)
    assert rows == build_rows("M1", START, 60, [2000])


@pytest.mark.parametrize(
    "error", ["#NAME?", "#NULL!", "#NV", "#WERT!", "#DIV/0!", "#¡VALOR!", "#ЗНАЧ!", "Err:502"]
)
def test_spreadsheet_errors_are_gaps(tmp_path, error):
    text = f"Time,kW\n2024-02-20 00:00,{error}\n2024-02-20 01:00,2\n"
    assert import_csv(tmp_path, text, UTC) == build_rows("export", START, 60, [None, 2])


@pytest.mark.parametrize("spelling", ["\u202aM1\u202c", "\u2068M1\u2069", "M\u200c1", "M1\ufe0f"])
def test_invisible_characters_do_not_split_a_meter(tmp_path, spelling):
    text = f"Meter,Time,kW\nM1,2024-02-20 00:00,1\n{spelling},2024-02-20 01:00,2\n"
    assert import_csv(tmp_path, text, UTC) == build_rows("M1", START, 60, [1, 2])


def test_a_column_that_is_empty_in_the_first_chunk_is_used(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", 30)
    text = "Meter,Time,Import kW,Export kW\na,2024-02-20 00:00,1,\nb,2024-02-20 00:00,1,3\n"
    assert [load for *_, load in import_csv(tmp_path, text, UTC)] == [1, -2]


def test_ditto_marks_before_the_last_column_are_refused(tmp_path):
    text = 'Time,Note,kW\n2024-02-20 00:00,",1\n2024-02-20 01:00,",2\n'
    with pytest.raises(InputError, match=r"line 2.*quote"):
        import_csv(tmp_path, text, UTC)
