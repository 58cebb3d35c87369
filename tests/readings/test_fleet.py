import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
from numpy.testing import assert_array_equal

from meshfl.errors import InputError
from meshfl.readings.fleet import open_fleet
from meshfl.readings.reader_process import open_node_source
from tests.readings.files import START, format_series, write_fleet


@pytest.mark.parametrize("id_type", [pa.int64(), pa.string(), pa.large_string(), "dictionary"])
@pytest.mark.parametrize("time_type", [pa.timestamp("ns", "+01:00"), pa.string()])
def test_fleet_file_in_any_column_types(tmp_path, id_type, time_type):
    (tmp_path / "devices.csv").write_text("device_id\n10\n2\n02\n")
    identifiers = pa.array(["2", "2", "10", "10"])
    times = pa.array(START + 900 * np.array([0, 2, 1, 2]), pa.timestamp("s", "+01:00"))
    columns = {
        "device_id": identifiers.dictionary_encode()
        if id_type == "dictionary"
        else identifiers.cast(id_type),
        "timestamp": times.cast(time_type),
        "load_kw": [1, -2, 3, None],
    }
    parquet.write_table(pa.table(columns), tmp_path / "readings.parquet", row_group_size=1)
    batch = open_fleet(tmp_path).load_series([1, 0, 2])
    assert (batch.first_step, batch.time_zone) == (START // batch.step_seconds, "Etc/GMT-1")
    assert_array_equal(batch.values, [[1, np.nan, -2], [np.nan, 3, np.nan], [np.nan] * 3])


@pytest.mark.parametrize(("interval", "step"), [(1, 900), (600, 900), (1800, 1800), (3600, 3600)])
def test_step_is_15_minutes_or_coarser(tmp_path, interval, step):
    write_fleet(tmp_path, {"a": format_series([1] * 2000, interval=interval)})
    fleet = open_fleet(tmp_path)
    assert (fleet.step_seconds, fleet.step_count) == (step, 1999 * interval // step + 1)


@pytest.mark.parametrize("zone", ["UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata"])
def test_zone_is_inferred_from_offsets(tmp_path, zone):
    write_fleet(tmp_path, {"a": format_series([1] * 8000, interval=3600, zone=zone)})
    assert open_fleet(tmp_path).time_zone == zone


def test_finer_readings_are_averaged_and_coarser_ones_repeated(tmp_path):
    rows = {
        "fine": format_series([1, 2, 6, "", 4, 6], interval=300),
        "usual": format_series([1] * 60),
        "coarse": format_series(range(30), interval=1800),
    }
    values = open_fleet(write_fleet(tmp_path, rows)).load_series([0, 2]).values
    assert_array_equal(values[:, :4], [[3, 5, np.nan, np.nan], [0, 0, 1, 1]])


def test_unsorted_file_has_its_full_range(tmp_path):
    lines = np.random.default_rng(0).permutation(format_series(range(3000)).splitlines(True))
    fleet = open_fleet(write_fleet(tmp_path, {"a": "".join(lines)}))
    assert_array_equal(fleet.load_series([0]).values[0], range(3000))
    assert fleet.get_train_step_count(0.29) == 870


def test_topology_needs_no_readings_and_keeps_identifiers_as_text(tmp_path):
    devices = '\ufeffPoles\r\n\r\n Device_ID ;X;Y\r\n007;1,5;2\r\nNA;3;4\r\n"../a;b";5;6\r\n;;\r\n'
    (tmp_path / "devices.csv").write_text(devices, "utf-8")
    (tmp_path / "links.csv").write_text("target,source\n007,NA\nNA,007\nNA,NA\n../a;b,NA\n")
    (tmp_path / "labels.csv").write_text("device_id,use\nNA,office\n")
    fleet = open_fleet(tmp_path)
    assert fleet.device_ids == ["007", "NA", "../a;b"]
    assert fleet.positions.tolist() == [[1.5, 2], [3, 4], [5, 6]]
    assert fleet.links.tolist() == [[0, 1], [1, 2]]
    assert fleet.load_labels() == [None, "office", None]
    assert (fleet.step_seconds, fleet.time_zone, fleet.step_count) == (900, "UTC", 0)


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("devices.csv", "device_id\na\na\n", "listed 2 times"),
        ("devices.csv", "name\na\n", "no header with the columns device_id"),
        ("devices.csv", "device_id\na\nGrand Total\n", "'Grand Total' has no links.*summary row"),
        ("links.csv", "source,target\na,z\n", "line 2: 'z' is not a listed device"),
        ("readings/a.csv", "timestamp,load_kw\n2024-01-01 00:00,1\n", "line 2.*with an offset"),
        ("readings/a.csv", "timestamp,load_kw\n2024-01-01T00:00Z,x\n", "line 2.*not a number"),
        ("readings/a.CSV", "timestamp,load_kw\n", "remove one"),
        ("readings.parquet", "text", "not a readable table"),
        ("fleet.json", '{"format_version": 2}', "format_version 2"),
        ("fleet.json", '{"format_version": 1, "time_zone": "Mars"}', "unknown time zone"),
    ],
)
def test_invalid_file_is_named_with_its_cause(tmp_path, name, content, message):
    write_fleet(tmp_path, {"a": format_series([1, 2])})
    (tmp_path / name).write_text(content)
    with pytest.raises(InputError, match=message):
        fleet = open_fleet(tmp_path)
        fleet.load_series([0, *fleet.links.ravel()])


def test_linked_device_may_be_named_total(tmp_path):
    write_fleet(tmp_path, {"a": "", "Total": ""})
    (tmp_path / "links.csv").write_text("source,target\na,Total\n")
    assert open_fleet(tmp_path).links.tolist() == [[0, 1]]


@pytest.mark.parametrize("device_count", [4, 1000])
def test_node_source_skips_each_unreadable_file(tmp_path, device_count):
    write_fleet(tmp_path, {"a": format_series([1, 2]), "b": "noon,1\n", "c": ""})
    (tmp_path / "readings/c.parquet").touch()
    (tmp_path / "readings/d.csv").symlink_to("absent")
    source = open_node_source(tmp_path, device_count, tmp_path / "cache")
    assert source.find_time_range() == (START, START + 900)
    histories = source.load_series("abcd", 900)
    assert [history.values.tolist() for history in histories] == [[1, 2], [], [], []]
    assert source.errors.keys() == set("bcd")
    assert "b.csv, line 2: an entry is not an ISO 8601 timestamp" in source.errors["b"]
    (tmp_path / "readings/b.csv").unlink()
    source.read_file_versions("abcd")
    assert source.errors.keys() == set("cd")
