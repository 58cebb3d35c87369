"""Invalid files and failed reads stay with their device, quote no reading and hide none."""

import errno
import os
import subprocess
import sys
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
from msgspec import msgpack

from meshfl.errors import CorruptStoreError, InputError, MeshflError, StorageError
from meshfl.readings import history_rows
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.fleet import open_fleet
from meshfl.readings.log import ReadingLog
from meshfl.readings.reader_process import open_node_source
from meshfl.readings.sources import FileSource, TolerantFileSource
from tests.readings.files import START, format_series, open_buffer, write_fleet

LOAD = 37.4219
TIMESTAMP = "2024-01-01T00:00:00Z"
INVALID_FILES = {
    "no-header": {TIMESTAMP: [TIMESTAMP], str(LOAD): [LOAD]},
    "list": {"timestamp": [TIMESTAMP], "load_kw": [[LOAD]]},
    "struct": {"timestamp": [{str(LOAD): 1}], "load_kw": [LOAD]},
    "binary-load": {"timestamp": [TIMESTAMP], "load_kw": [b"\xff37.4219"]},
    "binary-timestamp": {"timestamp": [b"\xff37.4219"], "load_kw": [LOAD]},
    "surplus-cell": f"{TIMESTAMP},{LOAD},3\n",
    "zero-bytes": "\0" * 200_000 + f"{TIMESTAMP},{LOAD}\n",
}


def write_invalid_file(fleet_path, name):
    if isinstance(content := INVALID_FILES[name], str):
        (fleet_path / "readings/x.csv").write_text("timestamp,load_kw\n" + content)
    else:
        parquet.write_table(pa.table(content), fleet_path / "readings/x.parquet")


@pytest.mark.parametrize("name", INVALID_FILES)
@pytest.mark.parametrize("device_count", [2, 1000])
def test_an_invalid_file_affects_one_device_and_is_not_quoted(tmp_path, name, device_count):
    write_fleet(tmp_path, {"a": format_series([1, 2], interval=3600)})
    write_invalid_file(tmp_path, name)
    assert open_fleet(tmp_path).step_seconds == 3600
    source = open_node_source(tmp_path, device_count, tmp_path / "cache")
    assert source.find_time_range() == (START, START + 3600)
    assert [series.values.tolist() for series in source.load_series("xa", 3600)] == [[], [1, 2]]
    assert source.errors.keys() == {"x"}
    assert "readings/x." in source.errors["x"] and str(LOAD) not in source.errors["x"]


def test_no_step_is_inferred_from_invalid_files_alone(tmp_path):
    write_fleet(tmp_path, {"x": INVALID_FILES["surplus-cell"]})
    with pytest.raises(InputError, match=r"x\.csv, line 2") as error:
        FileSource(tmp_path).infer_step_and_zone()
    assert str(LOAD) not in str(error.value)


@pytest.mark.parametrize("byte_count", [512, 4096, 200_000, 17 << 20])
def test_an_unfinished_last_line_of_any_length_is_skipped(tmp_path, byte_count):
    write_fleet(tmp_path, {"a": format_series([1, 2]) + "\0" * byte_count})
    assert open_buffer(tmp_path, "a").get_window(0).values.tolist() == [1, 2]


def test_a_file_is_read_again_after_its_reader_failed(tmp_path):
    buffer = open_buffer(write_fleet(tmp_path, {"a": format_series([1])}), "a")
    (tmp_path / "readings/a.csv").write_text("timestamp,load_kw\n" + format_series([1, 2]))
    with (
        patch.object(FileSource, "load_series", side_effect=MeshflError),
        pytest.raises(MeshflError),
    ):
        buffer.read_changed_files()
    assert buffer.read_changed_files()["a"].values.tolist() == [1, 2]
    assert buffer.read_changed_files() == {}


def test_an_unchanged_file_is_read_again_only_after_a_system_error(tmp_path):
    source = TolerantFileSource(write_fleet(tmp_path, {"a": format_series([1]), "b": "noon,1\n"}))
    options = {"train_fraction": 1, "step_seconds": 900, "time_zone": "UTC"}
    buffer = ReadingBuffer(source, {0: "a", 1: "b"}, **options)
    buffer.load_histories([1])
    with patch.object(
        history_rows, "read_line_blocks", side_effect=OSError(errno.EIO, "I/O error")
    ):
        buffer.load_histories([0])
    assert "a.csv" in source.errors["a"]
    assert buffer.read_changed_files().keys() == {"a"}
    assert source.errors.keys() == {"b"}


@pytest.mark.parametrize(
    ("offset", "load", "expected"),
    [(1800, np.nan, [1, 2]), (900, 7, [1, 7, 3]), (1799, 7, [1, 4.5, 3])],
)
def test_a_failed_read_of_the_log_hides_no_posted_reading(tmp_path, offset, load, expected):
    buffer = open_buffer(write_fleet(tmp_path, {"a": format_series([1])}), "a")
    buffer.add_readings(0, [START + 900, START + 1800], [2, 3])
    with patch.object(ReadingLog, "read_backward", side_effect=StorageError):
        buffer.add_readings(0, [START + offset], [load])
        with pytest.raises(StorageError):
            buffer.get_window(0)
    assert buffer.get_window(0).values.tolist() == expected
    with (
        patch.object(ReadingLog, "read_backward", side_effect=CorruptStoreError),
        pytest.raises(CorruptStoreError),
    ):
        buffer.add_readings(0, [START + 900], [load])


@pytest.mark.parametrize("has_request", [False, True])
def test_the_reader_of_a_killed_node_logs_nothing(tmp_path, has_request):
    request = {"fleet_path": str(tmp_path), "cache_directory": None, "device_ids": []}
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as stdout:
        child = subprocess.run(
            [sys.executable, "-m", open_node_source.__module__],
            input=msgpack.encode(request | {"step_seconds": 900}) * has_request,
            stdout=stdout,
            stderr=subprocess.PIPE,
        )
    assert child.stderr == b""
