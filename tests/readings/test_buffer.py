import tracemalloc
from datetime import datetime
from itertools import islice
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from meshfl.errors import InputError
from meshfl.learning.sensor_status import inspect_sensor
from meshfl.readings.buffer import MAX_WINDOW_STEPS, ReadingBuffer, load_buffer
from meshfl.readings.files import write_fleet_file
from meshfl.readings.log import ReadingLog
from meshfl.readings.posted import build_entries
from meshfl.readings.sources import FileSource, TolerantFileSource
from meshfl.synthetic.generator import generate_fleet
from tests.readings.files import (
    DAY,
    START,
    format_rows,
    format_series,
    get_window,
    open_buffer,
    write_fleet,
)

END = START + 4 * DAY


@pytest.fixture
def fleet_path(tmp_path):
    return write_fleet(tmp_path, dict.fromkeys("ab", format_series(range(4 * 96))))


def test_node_reads_only_its_own_files(fleet_path):
    for name in ("devices.csv", "links.csv", "readings/b.csv"):
        (fleet_path / name).write_bytes(b"\xff")
    buffer = open_buffer(fleet_path, ["a", "../readings/a"])
    assert_array_equal(get_window(buffer)[1], range(384))
    assert np.isnan(get_window(buffer, 1)[1]).all()


def test_posted_readings_are_averaged_once_and_replace_history(fleet_path):
    buffer = open_buffer(fleet_path, "ab")
    for timestamps, loads in [
        ([END, END + 60], [1, 2]),
        ([END + 60], [2]),
        ([END + 1, START], [6, 9]),
    ]:
        buffer.add_readings(0, timestamps, loads)
    assert_array_equal(get_window(buffer)[1], [9, *range(1, 384), 3])


def test_repeated_timestamp_corrects_or_withdraws_the_load(fleet_path):
    buffer = open_buffer(fleet_path, "a")
    for timestamps, loads, expected in [
        ([END, END - 900], [777, 5], [5, 777]),
        ([END], [8], [5, 8]),
        ([END + 1, END + 1], [1, 2], [5, 5]),
        ([END, END - 900, END + 900], [np.nan] * 3, [383, 2]),
    ]:
        buffer.add_readings(0, timestamps, loads)
        assert get_window(buffer)[1][-2:].tolist() == expected


@pytest.mark.parametrize("load_kw", [7, 8], ids=["repeated", "corrected"])
def test_posting_the_newest_reading_again_does_not_read_the_log(fleet_path, monkeypatch, load_kw):
    buffer = open_buffer(fleet_path, "a")
    buffer.add_readings(0, [END, END + 900], [5, 7])
    with monkeypatch.context() as patch:
        patch.setattr(ReadingLog, "read_backward", lambda *_: pytest.fail("the log was read"))
        buffer.add_readings(0, [END + 900], [load_kw])
    assert get_window(buffer)[1][-2:].tolist() == [5, load_kw]
    buffer.add_readings(0, [END + 901], [2])
    assert get_window(buffer)[1][-2:].tolist() == [5, (load_kw + 2) / 2]


@pytest.mark.parametrize(
    ("timestamp", "load", "message"),
    [(END + 3601, 1, "future"), (5e9, 1, "2100"), (np.nan, 1, "2100")],
)
def test_invalid_reading_is_refused(fleet_path, timestamp, load, message):
    with pytest.raises(InputError, match=message):
        open_buffer(fleet_path, "a").check_entries(build_entries(0, [timestamp], [load]), END)


def test_reading_years_later_keeps_history_in_local_time_and_other_windows(fleet_path):
    buffer = open_buffer(fleet_path, "ab", time_zone="Europe/Berlin")
    summer_timestamp = END + 900 * DAY
    buffer.add_readings(0, [summer_timestamp], [5])
    start, values = get_window(buffer)
    assert (start + 900 * (len(values) - 1), values[-1]) == (summer_timestamp, 5)
    offset = np.isnan(values).argmin()
    assert_array_equal(values[offset:][:384], range(384))
    assert np.isnan(values[-14 * 96 : -1]).all()
    first_time = datetime.fromtimestamp(start + 900 * offset, ZoneInfo("Europe/Berlin"))
    assert f"{first_time:%a %H:%M}" == "Mon 01:00"
    assert get_window(buffer, 1)[0] == START
    assert_array_equal(get_window(buffer, 1)[1], range(384))


@pytest.mark.parametrize("offsets", [[400 * DAY], 900 * np.arange(6000)])
def test_withdrawing_all_posted_readings_restores_the_history(fleet_path, offsets):
    buffer = open_buffer(fleet_path, "a")
    for load in (5, np.nan):
        buffer.add_readings(0, np.add(END, offsets), np.full(len(offsets), load))
    assert get_window(buffer)[0] == START
    assert_array_equal(get_window(buffer)[1], range(384))


def test_window_is_bounded_and_ends_at_the_newest_reading(tmp_path):
    write_fleet(tmp_path, {"long": format_series(range(10_000)), "ended": format_series([1, 2])})
    buffer = open_buffer(tmp_path, ["long", "ended"])
    assert_array_equal(get_window(buffer)[1], range(10_000)[-MAX_WINDOW_STEPS:])
    buffer.add_readings(0, [START + 900 * 10_000], [10_000])
    assert_array_equal(get_window(buffer)[1], range(10_001)[-MAX_WINDOW_STEPS:])
    assert_array_equal(get_window(buffer, 1)[1], [1, 2])


@pytest.mark.parametrize("call_count", [1, 7])
def test_fine_readings_are_averaged(fleet_path, call_count):
    buffer = open_buffer(fleet_path, ["new"])
    seconds = np.arange(900 * 222)
    for part in [*np.array_split(seconds, call_count), seconds[:5]]:
        buffer.add_readings(0, START + part, part)
    assert_allclose(get_window(buffer)[1], seconds.reshape(-1, 900).mean(axis=1), rtol=2**-15)


def test_held_out_steps_are_revealed_incrementally(fleet_path):
    buffer = open_buffer(fleet_path, "ab", train_fraction=0.5)
    for step_count, length, changed in [
        (0, 192, []),
        (95, 287, []),
        (1, 288, [0, 1]),
        (999, 384, [0, 1]),
    ]:
        buffer.reveal_steps(step_count)
        ((devices, batch),) = buffer.get_batches([1, 0])
        assert (devices, batch.values.shape) == ([1, 0], (2, length))
        assert buffer.take_changed_devices() == changed


def test_enrolled_device_is_reported_at_two_days(fleet_path):
    buffer = open_buffer(fleet_path, "a")
    buffer.add_device(5, "new")
    for steps, changed in [(range(190), [5]), (range(191), []), ([191], [5]), ([192], [])]:
        buffer.add_readings(5, START + 900 * np.array(steps), np.ones(len(steps)))
        assert buffer.take_changed_devices() == changed


def supply_readings(buffer, fleet_path, channel, timestamps, loads):
    if channel == "post":
        buffer.add_readings(0, timestamps, loads)
        return
    rows = format_rows(timestamps, loads)
    (fleet_path / "readings/a.csv").write_text("timestamp,load_kw\n" + rows)
    buffer.replace_histories(buffer.read_changed_files())


@pytest.mark.parametrize("channel", ["post", "file"])
@pytest.mark.parametrize("code", [999_999_999, -4_294_967_295, 1e39, 1.7e308])
def test_an_error_code_is_a_gap_before_averaging(tmp_path, channel, code):
    buffer = open_buffer(write_fleet(tmp_path, {"a": ""}), "a")
    loads = [1, code, 3, *[code] * 3, 5, 5, 5, code]
    supply_readings(buffer, tmp_path, channel, START + 300 * np.arange(10), loads)
    assert_array_equal(get_window(buffer)[1], [2, np.nan, 5])


def test_an_error_code_that_an_earlier_release_logged_is_a_gap(tmp_path):
    log, entries = ReadingLog(), build_entries(0, [START, START + 1, START + 900], [2, 0, 0])
    entries["load_kw"][1:] = 999_999_999
    log.add_entries(entries)
    options = {"train_fraction": 1, "step_seconds": 900, "time_zone": "UTC", "log": log}
    buffer = ReadingBuffer(FileSource(tmp_path), {0: "a"}, **options)
    buffer.restore_windows([0])
    assert get_window(buffer)[1].tolist() == [2]


@pytest.mark.parametrize("start", [START, 900])
def test_a_reading_before_1970_is_set_aside(tmp_path, start):
    buffer = open_buffer(write_fleet(tmp_path, {"a": format_series([1] * 200, start)}), "a")
    timestamps = [start + 200 * 900, -2700, -2_208_988_800]
    assert buffer.check_entries(build_entries(0, timestamps, [1, 7, 7]), END) == [1, 2]
    buffer.add_readings(0, timestamps, [1, 7, 7])
    assert np.nansum(get_window(buffer)[1]) == 201


@pytest.mark.parametrize("channel", ["post", "file"])
@pytest.mark.parametrize("interval", [300, 900, 3600])
def test_each_day_of_added_or_corrected_steps_is_reported(tmp_path, channel, interval):
    buffer = open_buffer(write_fleet(tmp_path, {"a": ""}), "a")
    for first_day, stop_day, load, changed in [
        (39, 40, 0.1, [0]),
        (0, 40, 0.1, [0]),
        (0, 40, 0.1, []),
        (0, 40.5, 0.1, []),
        (0, 41, 0.1, [0]),
        (0, 41, 0.2, [0]),
        (0, 41, np.nan, [0]),
    ]:
        timestamps = START + np.arange(first_day * DAY, stop_day * DAY, interval)
        supply_readings(buffer, tmp_path, channel, timestamps, np.full(len(timestamps), load))
        assert buffer.take_changed_devices() == changed


@pytest.mark.parametrize("channel", ["post", "file"])
@pytest.mark.parametrize("gap_days", [[35], [40, 40], [10, 41], [40, 3, 15, 55]])
def test_a_week_of_history_outlasts_any_long_gaps(tmp_path, channel, gap_days):
    buffer = open_buffer(write_fleet(tmp_path, {"a": ""}), "a")
    timestamps = np.append(np.arange(0, 28 * DAY, 900), (28 + np.cumsum(gap_days)) * DAY) + START
    supply_readings(buffer, tmp_path, channel, timestamps, np.ones(len(timestamps)))
    assert buffer.get_window(0).end_step == timestamps[-1] // 900 + 1
    assert buffer.get_window(0).count_readings() > 7 * 96


def test_only_the_poll_reads_the_file_of_an_enrolled_device(fleet_path):
    buffer = open_buffer(fleet_path, "a")
    buffer.add_device(1, "b")
    buffer.add_readings(1, [END], [384])
    assert get_window(buffer, 1)[1].tolist() == [384]
    buffer.replace_histories(buffer.read_changed_files())
    assert_array_equal(get_window(buffer, 1)[1], range(385))
    assert buffer.take_changed_devices() == [1]


def test_a_deleted_file_leaves_the_window(fleet_path):
    buffer = open_buffer(fleet_path, "ab")
    buffer.add_readings(1, [END], [384])
    assert len(get_window(buffer, 1)[1]) == 385
    (fleet_path / "readings/b.csv").unlink()
    buffer.replace_histories(buffer.read_changed_files())
    assert get_window(buffer, 1)[1].tolist() == [384]
    assert buffer.read_changed_files() == {}


def test_a_device_file_replaces_its_rows_of_the_fleet_file(fleet_path):
    rows = [(name, np.arange(START, END, 900), np.full(384, 7.0)) for name in "bc"]
    write_fleet_file(fleet_path / "readings.parquet", rows, "UTC", "float64")
    buffer = open_buffer(fleet_path, "abc")
    assert [get_window(buffer, device)[1][-1] for device in range(3)] == [383, 383, 7]
    (fleet_path / "readings/b.csv").unlink()
    buffer.replace_histories(buffer.read_changed_files())
    assert [get_window(buffer, device)[1][-1] for device in range(3)] == [383, 7, 7]
    (fleet_path / "readings/b.csv").touch()
    (fleet_path / "readings/c.csv").write_text("Zeit,Leistung\n")
    source = TolerantFileSource(fleet_path)
    assert [series.values[-1] for series in source.load_series("abc", 900)] == [383, 7, 7]
    assert "c" in source.errors


def test_a_long_gap_after_sparse_readings_restores_a_released_history(fleet_path):
    buffer, timestamps = open_buffer(fleet_path, "ab"), END + DAY * np.array([15, 30, 45, 60, 95])
    for timestamp in timestamps:
        buffer.add_readings(0, [timestamp], [1])
    buffer.add_readings(1, timestamps, np.ones(5))
    assert [buffer.get_window(device).count_readings() for device in (0, 1)] == [385, 385]


def test_large_buffer_expands_a_recipe_again_instead_of_keeping_it(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 2100, scenario="late-start")
    timing = {"train_fraction": 0.8, "step_seconds": 900, "time_zone": "UTC"}
    devices = dict(enumerate(fleet.device_ids))
    large, small = (
        load_buffer(fleet.path, dict(islice(devices.items(), count)), **timing)
        for count in (2100, 200)
    )
    for buffer in large, small:
        buffer.add_readings(7, [buffer.get_window(7).end_step * 900], [1.5])
    for _ in range(2):
        pairs = zip(large.get_batches(range(200)), small.get_batches(range(200)), strict=True)
        for (actual_devices, actual), (expected_devices, expected) in pairs:
            assert (actual_devices, actual.first_step) == (expected_devices, expected.first_step)
            assert_array_equal(actual.values, expected.values)
    for device in range(200):
        actual, expected = (buffer.get_window(device, 5) for buffer in (large, small))
        assert actual.first_step == expected.first_step
        assert_array_equal(actual.values, expected.values)
    for buffer in large, small:
        buffer.add_readings(8, [buffer.get_window(8, 1).end_step * 900], [1.5])
        assert buffer.get_window(8, 1).values.tolist() == [1.5]
    tracemalloc.start()
    try:
        assert sum(len(members) for members, _ in large.get_batches(range(200, 600))) == 400
        assert all(inspect_sensor(large, device) for device in range(200, 600))
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert retained_bytes < 400 * 2000
