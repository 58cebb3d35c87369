from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from meshfl.errors import InputError
from meshfl.readings.buffer import MAX_WINDOW_STEPS
from meshfl.readings.posted import build_entries
from tests.readings.files import DAY, START, format_series, get_window, open_buffer, write_fleet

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


@pytest.mark.parametrize(
    ("timestamp", "load", "message"),
    [(END + 3601, 1, "future"), (-1, 1, "1970"), (np.nan, 1, "1970"), (END, 1e39, "finite")],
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
