"""Of a reading file's rows with one timestamp, the last counts, as it does among posts."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
from numpy.testing import assert_allclose

from meshfl.readings import history_rows
from meshfl.readings.files import read_histories
from meshfl.readings.fleet import open_fleet
from meshfl.readings.parallel_decoding import decode_fleet_file
from meshfl.readings.sources import open_source
from tests.readings.files import START, format_rows, format_series, open_buffer, write_fleet


@pytest.fixture
def small_chunks(monkeypatch):
    for name, value in {
        "tables.CSV_BLOCK_BYTES": 500,
        "tables.PARQUET_BATCH_ROWS": 10,
        "files.PARQUET_BATCH_ROWS": 10,
        "files._MIN_SEGMENT_BYTES": 250,
        "averaging.BLOCK_STEPS": 16,
        "duplicate_rows.MAX_ROWS_PER_PASS": 30,
        "history_cache.MIN_CACHED_READINGS": 1,
        "parallel_decoding.ROWS_PER_TASK": 100,
    }.items():
        monkeypatch.setattr(f"meshfl.readings.{name}", value)


def draw_rows(generator):
    """Return runs of rows that overlap, in both directions, with gaps and error codes."""
    runs = [
        generator.integers(120) + generator.choice([1, 1, -1, 0, 5]) * np.arange(row_count)
        for row_count in generator.choice([1, 3, 40], 12)
    ]
    timestamps = START + generator.choice([60, 300, 900]) * (np.concatenate(runs) % 120)
    loads = generator.random(len(timestamps))
    is_gap = generator.random(len(loads)) < generator.choice([0, 0.1, 0.7])
    return timestamps, np.where(is_gap, generator.choice([np.nan, 1e30]), loads)


def check_series(series, timestamps, loads):
    steps = {}
    for timestamp, load in sorted(dict(zip(timestamps.tolist(), loads, strict=True)).items()):
        if load < 1e8:
            steps.setdefault(timestamp // 900, []).append(load)
    step_range = range(min(steps), max(steps) + 1) if steps else range(0)
    assert range(series.first_step, series.end_step) == step_range
    assert_allclose(series.values, [np.mean(steps.get(s, np.nan)) for s in step_range], rtol=1e-5)


@pytest.mark.parametrize("file_name", ["a.csv", "a.parquet", "readings.parquet"])
def test_the_last_row_counts_in_a_growing_file(tmp_path, small_chunks, file_name):
    path, is_fleet_file = tmp_path / file_name, file_name == "readings.parquet"
    (tmp_path / "devices.csv").write_text("device_id\na\nb\n")
    for generator in map(np.random.default_rng, range(20)):
        timestamps, loads = draw_rows(generator)
        names = ["a", "b"] if is_fleet_file else ["a"]
        device_ids = generator.choice(names, len(loads))
        instants = pa.array(timestamps, pa.timestamp("s", "UTC"))
        table = pa.table({"device_id": device_ids, "timestamp": instants, "load_kw": loads})
        for count in sorted([*generator.integers(1, len(loads), 4), len(loads)]):
            if file_name == "a.csv":
                rows = format_rows(timestamps[:count], loads[:count])
                path.write_text(f"timestamp,load_kw\n{rows}")
            else:
                parquet.write_table(table[:count], path, row_group_size=25)
            selection = names if is_fleet_file else None
            histories = read_histories(path, selection, 900, tmp_path / "cache")
            for name, history in zip(names, histories, strict=True):
                indexes = np.flatnonzero(device_ids[:count] == name)
                check_series(history.series, timestamps[indexes], loads[indexes])
        if is_fleet_file:
            with decode_fleet_file(open_fleet(tmp_path), 900) as decoded_path:
                [series] = open_source(tmp_path, decoded_path).load_series(["a"], 900)
            check_series(series, timestamps[device_ids == "a"], loads[device_ids == "a"])


def test_a_repeated_last_row_costs_no_further_pass(tmp_path, small_chunks, monkeypatch):
    def count_bytes(table, block, columns):
        byte_counts.append(len(block))
        return split_rows(table, block, columns)

    rows = format_series(range(2000), interval=60)
    path = write_fleet(tmp_path, {"a": rows}) / "readings/a.csv"
    byte_counts, split_rows = [], history_rows.split_rows
    monkeypatch.setattr(history_rows, "split_rows", count_bytes)
    [expected] = read_histories(path, None, 900, tmp_path / "cache")
    assert sum(byte_counts) == len(rows)
    byte_counts.clear()
    path.write_text(path.read_text() + rows.splitlines(keepends=True)[-1])
    [history] = read_histories(path, None, 900, tmp_path / "cache")
    assert sum(byte_counts) < len(rows) / 50
    assert_allclose(history.series.values, expected.series.values)
    assert expected.cadence and history.cadence == expected.cadence


def test_a_withdrawn_last_step_leaves_the_earlier_cadence(tmp_path, small_chunks):
    rows = format_series(range(35), interval=60)
    path = write_fleet(tmp_path, {"a": rows}) / "readings/a.csv"
    [expected] = read_histories(path, None, 900, tmp_path / "cache")
    for load in (1, ""):
        path.write_text(path.read_text() + format_rows([START + 3600], [load]))
        [history] = read_histories(path, None, 900, tmp_path / "cache")
    assert expected.cadence and history.cadence == expected.cadence


@pytest.mark.parametrize(("ending", "expected"), [("", [9, 2]), ("\n", [9]), ("4\n", [9, 4])])
def test_only_a_terminated_row_withdraws_a_reading(tmp_path, ending, expected):
    write_fleet(tmp_path, {"a": f"{format_series([9, 2])}2024-01-01T00:15:00Z,{ending}"})
    assert open_buffer(tmp_path, "a").get_window(0).values.tolist() == expected


def test_an_appended_row_corrects_its_timestamp(tmp_path):
    write_fleet(tmp_path, {"a": format_series([9, 2]) + format_series([1])})
    assert open_buffer(tmp_path, "a").get_window(0).values.tolist() == [1, 2]


def test_rows_within_one_second_are_no_duplicates(tmp_path):
    write_fleet(tmp_path, {"a": "2024-01-01T00:00:00.0Z,9\n2024-01-01T00:00:00.5Z,1\n"})
    assert open_buffer(tmp_path, "a").get_window(0).values.tolist() == [5]
