import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
from numpy.testing import assert_allclose

from meshfl.readings.fleet import open_fleet
from meshfl.readings.parallel_decoding import decode_fleet_file
from meshfl.readings.sources import open_source
from tests.readings.files import START

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs memfd_create")

DEVICE_IDS = ["0", "1", "2", "absent"]


def write_readings(path, order, id_type=None):
    """Write two readings per step, and return the step means. Device 1 has a row in 1970."""
    (path / "devices.csv").write_text("\n".join(["device_id", *DEVICE_IDS]))
    loads = np.random.default_rng(len(order)).random((3, 400))
    timestamps = np.append(np.tile(START + 450 * np.arange(400), 3), 0)
    columns = {
        "device_id": pa.array([*np.arange(3).repeat(400), 1]).cast(id_type or pa.string()),
        "timestamp": pa.array(timestamps, pa.timestamp("s", "UTC")),
        "load_kw": [*loads.ravel(), 9],
    }
    table = pa.table(columns).sort_by(order)
    parquet.write_table(table, path / "readings.parquet", row_group_size=125)
    return loads.reshape(3, -1, 2).mean(axis=2)


@pytest.mark.parametrize("id_type", [pa.string(), pa.int64()])
@pytest.mark.parametrize("order", ["device_id", "timestamp", "load_kw"])
def test_decoded_file_replaces_parsing(tmp_path, monkeypatch, order, id_type):
    expected = write_readings(tmp_path, order, id_type)
    monkeypatch.setattr("meshfl.readings.parallel_decoding.ROWS_PER_TASK", 500)
    with decode_fleet_file(open_fleet(tmp_path), 900) as decoded_path:
        monkeypatch.setattr(parquet, "ParquetFile", None)
        source = open_source(tmp_path, decoded_path)
        assert source.find_time_range() == (START, START + 450 * 399)
        *histories, absent = source.load_series(DEVICE_IDS, 900)
    assert_allclose([history.values for history in histories], expected, rtol=1e-6)
    assert (len(absent.values), list(source.outliers)) == (0, ["1"])


def test_outdated_or_closed_decoded_file_is_ignored(tmp_path):
    write_readings(tmp_path, "device_id")
    with decode_fleet_file(open_fleet(tmp_path), 900) as decoded_path:
        source = open_source(tmp_path, decoded_path)
        expected = write_readings(tmp_path, "load_kw")
        assert_allclose(source.load_series(["2"], 900)[0].values, expected[2], rtol=1e-6)
    assert_allclose(source.load_series(["2"], 900)[0].values, expected[2], rtol=1e-6)


def test_invalid_file_is_left_to_the_nodes(tmp_path):
    write_readings(tmp_path, "device_id")
    columns = {"device_id": ["0"], "timestamp": ["2024-01-01T00:00Z"], "load_kw": ["high"]}
    parquet.write_table(pa.table(columns), tmp_path / "readings.parquet")
    with decode_fleet_file(open_fleet(tmp_path), 900) as decoded_path:
        assert decoded_path is None
