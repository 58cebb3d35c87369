"""A logger's file after a power loss gives its intact rows, and never a cut or joined number."""

from datetime import UTC, datetime

import pytest

from meshfl.errors import InputError
from meshfl.readings import tables
from tests.readings.exports import import_csv, run_import

FLAGS = "--time-zone UTC --day-first"
LOADS = {1_708_387_200 + 900 * index: 100.25 + index * 7 % 20 for index in range(30)}
FORMATS = {
    "timestamp,load_kw": "{time:%Y-%m-%dT%H:%M:%SZ},{load}",
    "time,kW": "{time:%s},{load}",
    "Datum;Zeit;kW": "{time:%d.%m.%Y;%H:%M};{load}",
    "Meter,Time,kW": "M1,{time:%Y-%m-%d %H:%M},{load}",
    "Time,kW,Voltage": "{time:%d/%m/%Y %H:%M},{load},230",
}
DAMAGED_INDEX = 20


def build_lines(header):
    return [
        FORMATS[header]
        .replace("{time:%s}", str(seconds))
        .format(time=datetime.fromtimestamp(seconds, UTC), load=load)
        for seconds, load in LOADS.items()
    ]


def import_loads(directory, text):
    return {seconds: load for _, seconds, load in import_csv(directory, text, FLAGS)}


def check_loads(loads, damaged_index):
    """The damaged row may count only if its load is whole."""
    damaged_time = list(LOADS)[damaged_index]
    assert {damaged_time: LOADS[damaged_time]} | loads == LOADS


@pytest.mark.parametrize("header", FORMATS)
@pytest.mark.parametrize("remnant", ["", "\0" * 40, "\0\0\n", "{header}\n"])
def test_every_cut_of_a_row_keeps_the_other_rows(tmp_path, header, remnant):
    lines = build_lines(header)
    before, after = lines[:DAMAGED_INDEX], lines[DAMAGED_INDEX + 1 :]
    # A part of the meter's name before that name is another name.
    first_length = 3 if header.startswith("Meter") and not remnant else 0
    for length in range(first_length, len(lines[DAMAGED_INDEX]) + 1):
        joined = lines[DAMAGED_INDEX][:length] + remnant.format(header=header) + "\n".join(after)
        text = "\n".join([header, *before, joined, ""])
        check_loads(import_loads(tmp_path, text), DAMAGED_INDEX)


@pytest.mark.parametrize("header", FORMATS)
def test_every_cut_of_the_last_row_keeps_the_other_rows(tmp_path, header):
    *lines, last = build_lines(header)
    for length in range(len(last)):
        check_loads(import_loads(tmp_path, "\n".join([header, *lines, last[:length]])), -1)
    assert import_loads(tmp_path, "\n".join([header, *lines, last])) == LOADS


@pytest.mark.parametrize("block_bytes", [100, 1 << 20])
def test_damaged_lines_are_reported_by_number(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", block_bytes)
    header = "Time,kW,Voltage"
    lines = [header, *build_lines(header)]
    lines[5], lines[12] = lines[5][:19], f"{header}\r\n{lines[12]}"
    (tmp_path / "a.csv").write_text("\r\n".join(lines) + "\r\n" + "\0" * 500, newline="")
    output = run_import(tmp_path / "a.csv", "-o", tmp_path / "fleet", *FLAGS.split())
    assert "3 damaged lines or repeated headers" in output and "line 6, 13, 33" in output
    assert "Readings   29" in output


@pytest.mark.parametrize("line", ["time,MW", "1708387200,1,5", "1708387200,High"])
def test_an_invalid_line_that_no_power_loss_explains_is_refused(tmp_path, line):
    lines = build_lines("time,kW")
    with pytest.raises(InputError, match="line 22"):
        import_loads(tmp_path, "\n".join(["time,kW", *lines[:20], line, "\0", *lines[20:]]))
