import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as parquet
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from meshfl.readings.averaging import StepAverager
from meshfl.readings.sources import FileSource
from tests.readings.files import START, format_series, get_window, open_buffer, write_fleet

ROW_COUNT = 150 * 900


@pytest.fixture(params=["readings/a.csv", "readings/a.parquet", "readings.parquet"])
def history_path(request, tmp_path):
    path = tmp_path / request.param
    path.parent.mkdir(exist_ok=True)
    return path


@pytest.fixture
def load_history(tmp_path, monkeypatch):
    """Return a function that returns device a's step means and the number of rows parsed."""
    row_counts, add_readings = [], StepAverager.add_readings

    def count_readings(averager, timestamps, loads):
        row_counts.append(len(loads))
        add_readings(averager, timestamps, loads)

    def load_means():
        row_counts.clear()
        (series,) = FileSource(tmp_path, tmp_path / "cache").load_series(["a"], 900)
        return series.values, sum(row_counts)

    monkeypatch.setattr(StepAverager, "add_readings", count_readings)
    return load_means


def write_history(path, loads):
    timestamps = pa.array(START + np.arange(len(loads)), pa.timestamp("s", "UTC"))
    table = pa.table({"device_id": ["a"] * len(loads), "timestamp": timestamps, "load_kw": loads})
    if path.suffix == ".csv":
        arrow_csv.write_csv(table, path)
    else:
        parquet.write_table(table, path, row_group_size=10_000)
    return [loads[start : start + 900].mean() for start in range(0, len(loads), 900)]


def test_later_passes_parse_only_new_rows(history_path, load_history):
    expected = write_history(history_path, np.arange(ROW_COUNT - 450.0))
    for expected_row_count in (ROW_COUNT - 450, 0):
        means, row_count = load_history()
        assert_allclose(means, expected, rtol=1e-6)
        assert row_count == expected_row_count
    for total in (ROW_COUNT + 900, ROW_COUNT + 1800):
        expected = write_history(history_path, np.arange(float(total)))
        means, row_count = load_history()
        assert_allclose(means, expected, rtol=1e-6)
        assert row_count < 10_000


@pytest.mark.parametrize("row_count", [900, ROW_COUNT, ROW_COUNT + 900])
def test_replaced_file_is_parsed_again(history_path, load_history, row_count):
    write_history(history_path, np.full(ROW_COUNT, 1.0))
    load_history()
    expected = write_history(history_path, np.full(row_count, 2.0))
    assert_array_equal(load_history()[0], expected)


def test_renamed_parquet_columns_are_parsed_again(tmp_path, load_history):
    timestamps = pa.array(START + np.arange(ROW_COUNT), pa.timestamp("s", "UTC"))
    columns = [timestamps, np.full(ROW_COUNT, 4.0), np.full(ROW_COUNT, 1.0)]
    (tmp_path / "readings").mkdir()
    for names, expected in ((["load_kw", "net_kw"], 4), (["gross_kw", "load_kw"], 1)):
        table = pa.table(columns, ["timestamp", *names])
        parquet.write_table(table, tmp_path / "readings/a.parquet")
        assert set(load_history()[0]) == {expected}


def test_corrupt_cache_is_ignored(tmp_path, history_path, load_history):
    expected = write_history(history_path, np.full(ROW_COUNT, 1.0))
    load_history()
    (cache_path,) = (tmp_path / "cache").iterdir()
    content = cache_path.read_bytes()
    for corrupt in (content[:99], content.replace(np.float32(1).tobytes(), bytes(4))):
        cache_path.write_bytes(corrupt)
        assert_array_equal(load_history()[0], expected)


def test_running_buffer_picks_up_appended_and_half_written_lines(tmp_path):
    write_fleet(tmp_path, {"a": format_series([1, 2])})
    buffer = open_buffer(tmp_path, "a")
    assert buffer.read_changed_files() == {}
    appended = format_series([35] * 96, START + 1800)
    for text, expected, changed in [(appended[:12], [], []), (appended[12:], [35] * 96, [0])]:
        with (tmp_path / "readings/a.csv").open("a") as file:
            file.write(text)
        buffer.replace_histories(buffer.read_changed_files())
        assert_array_equal(get_window(buffer)[1], [1, 2, *expected])
        assert buffer.take_changed_devices() == changed


def test_small_node_loads_neither_pyarrow_nor_scipy(tmp_path, pytestconfig):
    write_fleet(tmp_path, {"a": format_series([1, 2, 3, 4])})
    script = """
import sys, pathlib
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.reader_process import open_node_source
from tests.readings.files import get_window
path = pathlib.Path(sys.argv[1])
source = open_node_source(path, 1, path / "cache")
buffer = ReadingBuffer(source, {0: "a"}, train_fraction=0.5, step_seconds=900, time_zone="UTC")
print(get_window(buffer)[1], {"pyarrow", "scipy"} & set(sys.modules))
"""
    command = [sys.executable, "-c", script, tmp_path]
    assert subprocess.check_output(command, cwd=pytestconfig.rootpath) == b"[1. 2.] set()\n"


@pytest.mark.parametrize("index", [1234, 70_001, ROW_COUNT - 999])
def test_one_corrected_row_counts_although_the_file_also_grew(history_path, load_history, index):
    loads = np.random.default_rng(0).integers(100, 900, ROW_COUNT + 900).astype(float)
    write_history(history_path, loads[:ROW_COUNT])
    load_history()
    loads[index] = 999
    expected = write_history(history_path, loads)
    assert_allclose(load_history()[0], expected, rtol=1e-6)
