"""The intact rows of a history file count, and its other lines are reported by their numbers."""

import numpy as np
import pytest

from meshfl.errors import InputError
from meshfl.readings import history_cache, tables
from meshfl.readings.files import read_histories
from meshfl.readings.sources import FileSource
from tests.readings.files import START, format_series, write_fleet

LOADS = [100.125 + index for index in range(8)]
LAYOUTS = {
    "plain": "{timestamp},{load}\n",
    "quoted": '"{timestamp}","{load}"\r\n',
    "decimal-comma": "{timestamp};{comma_load}\r",
    "more-columns": '7,{timestamp},{load},"a, b"\n',
}


def format_lines(layout, loads=LOADS):
    """Return the header and one line per load."""
    cells = [("timestamp", "load_kw"), *(row.split(",") for row in format_series(loads).split())]
    return [
        LAYOUTS[layout].format(timestamp=t, load=v, comma_load=v.replace(".", ",")).encode()
        for t, v in cells
    ]


def read_lines(tmp_path, lines):
    """Return the loads that count, and the report."""
    (tmp_path / "a.csv").write_bytes(b"".join(lines))
    (history,) = read_histories(tmp_path / "a.csv", None, 900, tmp_path / "cache")
    values = history.series.values
    return values[~np.isnan(values)].tolist(), history.outliers


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("filler", [b"", b"\0" * 50, b"\xff\xfe"])
def test_a_row_that_is_cut_anywhere_and_continued_yields_no_wrong_load(tmp_path, layout, filler):
    lines = format_lines(layout)
    for length in range(3, len(lines[4].rstrip()) + 1):
        loads, report = read_lines(tmp_path, [*lines[:4], lines[4][:length], filler, *lines[5:]])
        assert loads == LOADS[:3] + LOADS[5:], length
        assert report.startswith("line 5 (") and "103" not in report and "104" not in report


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_last_line_counts_once_it_is_complete(tmp_path, layout):
    *lines, last = format_lines(layout)
    for length in range(3, len(last.rstrip())):
        loads, report = read_lines(tmp_path, [*lines, last[:length]])
        assert loads == LOADS or (loads == LOADS[:-1] and report.startswith("line 9 (")), length
    assert read_lines(tmp_path, [*lines, last.rstrip()]) == (LOADS, None)


def test_an_unterminated_integer_load_is_reported_as_ambiguous(tmp_path):
    *lines, last = format_lines("plain", [120, 13])
    loads, report = read_lines(tmp_path, [*lines, last.rstrip()])
    assert loads == [120] and report.startswith("line 3 (") and "line break" in report


@pytest.mark.parametrize("block_bytes", [16, 100, 1 << 20])
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "damage", [b"\0" * 140_000, b'"', b"\xff\x80", b"restarted,1", b",,,,5"], ids=range(5)
)
def test_lines_have_their_true_numbers(tmp_path, monkeypatch, layout, block_bytes, damage):
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", max(block_bytes, len(damage) // 3))
    monkeypatch.setattr(tables, "MAX_LINE_BYTES", 1000)
    header, *rows = format_lines(layout)
    ending = header[len(header.rstrip()) :]
    line = damage + ending
    lines = [b"Title" + ending, header, line, *rows[:3], ending, header, line, *rows[3:], line * 3]
    loads, report = read_lines(tmp_path, lines)
    assert loads == LOADS
    assert report.startswith("line 3 (") and report.endswith("), line 9, line 15, 2 more")


@pytest.mark.parametrize("block_bytes", [16, 1 << 20])
def test_a_cell_with_line_breaks_is_no_damage(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", block_bytes)
    lines = [b'"a\nb, c,d",' + line for line in format_lines("plain")]
    assert read_lines(tmp_path, lines) == (LOADS, None)


def test_a_repeated_header_with_another_load_column_is_refused(tmp_path):
    lines = format_lines("plain")
    with pytest.raises(InputError, match="line 5: the header is repeated"):
        read_lines(tmp_path, [*lines[:4], b"timestamp,load_w\n", *lines[4:]])


def test_a_header_that_continues_a_cut_load_is_a_damaged_line(tmp_path):
    header, *rows = (
        b",".join(line.strip().split(b",")[::-1]) + b"\n" for line in format_lines("plain")
    )
    loads, report = read_lines(tmp_path, [header, *rows[:3], rows[3][:5], header, *rows[4:]])
    assert loads == LOADS[:3] + LOADS[4:] and report.startswith("line 5 (")


def test_a_checkpoint_keeps_the_report(tmp_path, monkeypatch):
    monkeypatch.setattr(history_cache, "MIN_CACHED_READINGS", 1)
    lines = format_lines("plain")
    lines.insert(2, b"\0\n")
    assert read_lines(tmp_path, lines[:6])[0] == LOADS[:4]
    assert list((tmp_path / "cache").iterdir())
    loads, report = read_lines(tmp_path, [*lines, b"\0\n"])
    assert loads == LOADS and report.startswith("line 3 (") and report.endswith("), line 11")


@pytest.mark.parametrize("row_count", [10, 3000])
@pytest.mark.parametrize("damage", ["2031-01\n", "\0" * 9000 + "\n"], ids=["cut", "zeros"])
def test_damage_changes_neither_the_step_nor_the_time_range(tmp_path, row_count, damage):
    rows = format_series([1.5] * row_count, interval=3600, zone="Asia/Tokyo")
    source = FileSource(write_fleet(tmp_path, {"a": rows}))
    expected = source.infer_step_and_zone()
    (tmp_path / "readings/a.csv").write_text("timestamp,load_kw\n" + damage + rows + damage)
    assert source.infer_step_and_zone() == expected
    assert source.find_time_range() == (START, START + (row_count - 1) * 3600)
