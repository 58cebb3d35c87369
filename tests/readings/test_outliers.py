import json

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from meshfl.errors import InputError
from meshfl.readings.files import write_fleet_file
from meshfl.readings.fleet import open_fleet
from meshfl.readings.outliers import describe_outliers, find_outliers
from meshfl.readings.posted import build_entries
from meshfl.synthetic.generator import generate_fleet
from tests.readings.files import START, format_rows, get_window, open_buffer, write_fleet
from tests.support.waiting import wait_until


def build_run(date, day_count=0):
    """Return 15-minute timestamps from `date` on; a single one if `day_count` is 0."""
    return np.datetime64(date, "s").astype(np.int64) + 900 * np.arange(max(96 * day_count, 1))


NOW = build_run("2026-06-01")[0]


@pytest.mark.parametrize(
    ("kept", "outlying"),
    [
        (
            [("2025-04-07", 28)],
            [("2090-01-01",), ("1970-01-01",), ("1899-12-30",), ("9999-12-31",)],
        ),
        ([("2024-04-07", 28)], [("2025-04-08",), ("2023-04-20",), ("2000-01-01", 1)]),
        ([("2025-04-07", 8)], [("1970-01-01", 20)]),
        ([("2026-05-04", 28)], [("2026-06-05",)]),
        ([], [("2090-01-01",)]),
        ([("2024-04-07", 7), ("2025-04-07", 7)], []),
        ([("2013-04-07", 28), ("2026-05-31",)], []),
        ([("1997-01-01", 28)], [("1970-01-01",)]),
        ([("2030-01-01", 28)], [("2090-01-01",)]),
        ([("2026-05-20", 28)], []),
    ],
)
def test_only_outlying_runs_are_found(kept, outlying):
    runs = [build_run(*run) for run in kept + outlying]
    expected = np.repeat(np.arange(len(runs)) >= len(kept), list(map(len, runs)))
    order = np.random.default_rng(0).permutation(len(expected))
    assert (find_outliers(np.concatenate(runs)[order], now=NOW) == expected[order]).all()


def test_unset_clock_is_ignored():
    timestamps = np.concatenate([build_run("2025-04-07", 1)[:8], build_run("2090-01-01")])
    assert find_outliers(timestamps, now=60).tolist() == [False] * 8 + [True]


def test_description_has_the_count_and_the_dates():
    timestamps = np.concatenate([build_run("2090-01-01"), build_run("1970-01-01")])
    assert describe_outliers(timestamps[:1]) == "1 reading with an outlying date (2090-01-01)"
    assert describe_outliers(timestamps).endswith("dates (1970-01-01 to 2090-01-01)")


@pytest.mark.parametrize("is_parquet", [False, True])
@pytest.mark.parametrize("day_count", [7, 400])
@pytest.mark.parametrize("date", ["1899-12-30", "1970-01-01T00:15", "2019-01-01", "2090", "9999"])
def test_outlying_row_of_a_file_is_set_aside(tmp_path, is_parquet, day_count, date):
    timestamps, loads = START + 3600 * np.arange(24 * day_count), np.arange(24.0 * day_count)
    index = timestamps.searchsorted(build_run(date))
    columns = {
        "a": (np.insert(timestamps, index, build_run(date)), np.insert(loads, index, 5)),
        "b": (build_run(date), loads[:1]),
    }
    write_fleet(tmp_path, {name: format_rows(*pair) for name, pair in columns.items()})
    if is_parquet:
        devices = [(name, *pair) for name, pair in columns.items()]
        write_fleet_file(tmp_path / "readings.parquet", devices, "UTC", "double")
    fleet = open_fleet(tmp_path)
    assert (fleet.step_seconds, fleet.first_step * 3600) == (3600, START)
    assert_array_equal(fleet.load_series([0]).values[0], loads)
    buffer = open_buffer(tmp_path, "a", step_seconds=3600)
    assert get_window(buffer)[1][-1] == loads[-1]
    assert f"1 reading with an outlying date ({date[:4]}" in buffer.file_outliers["a"]
    with pytest.raises(InputError, match="future"):
        buffer.check_entries(build_entries(0, build_run("2089"), [1]), NOW)


def write_files_with_outliers(fleet_path):
    """Give the first device a row in 2090, and the second one a row in 1970, amid their rows."""
    fleet = open_fleet(fleet_path)
    batch = fleet.load_series(range(len(fleet.device_ids)))
    (fleet_path / "readings").mkdir()
    for row, (device_id, loads) in enumerate(zip(fleet.device_ids, batch.values, strict=True)):
        timestamps = 900 * (batch.first_step + np.arange(len(loads)))
        if row < 2:
            timestamps[200] = build_run(["2090", "1970"][row])[0]
        text = "timestamp,load_kw\n" + format_rows(timestamps, loads)
        (fleet_path / "readings" / f"{device_id}.csv").write_text(text)


@pytest.mark.parametrize("command", ["simulate --workers 2", "up --state state"])
def test_run_reports_outlying_rows(tmp_path, start_command, command):
    write_files_with_outliers(
        generate_fleet(tmp_path / "fleet", 9, days=14, scenario="uniform").path
    )
    output = start_command(
        *command.split(), "fleet", "--rounds", 2, "--report", "r.json"
    ).wait_for_exit()
    report = json.loads((tmp_path / "r.json").read_text())
    assert report["error"]["served"] < report["error"]["persistence"]
    for text in (output, " ".join(event["text"] for event in report["events"])):
        assert "(2090-01-01) of 'd0000000'" in text
        assert "(1970-01-01) of 'd0000001'" in text


def test_node_names_an_outlying_row_in_the_reason(create_fleet):
    fleet = create_fleet(4, 1)
    write_files_with_outliers(fleet.directory / "fleet")
    fleet.start_node(0)
    client = fleet.get_client(0)
    assert wait_until(lambda: client.get_forecast("d0000000")).origin.year == 2025
    assert "outlying date (2090-01-01)" in client.get_device("d0000000").reason


def test_rows_that_a_wrong_clock_set_aside_count_after_its_correction(tmp_path, monkeypatch):
    timestamps = np.append(build_run("2024-01-01", 3), build_run("2024-01-10", 3))
    write_fleet(tmp_path, {"a": format_rows(timestamps, np.ones(576))})
    monkeypatch.setattr("time.time", lambda: int(timestamps[287]))
    buffer = open_buffer(tmp_path, "a")
    assert buffer.file_outliers and not buffer.read_changed_files()
    monkeypatch.setattr("time.time", lambda: int(timestamps[-1]))
    buffer.replace_histories(buffer.read_changed_files())
    assert buffer.get_window(0).count_readings() == 576 and not buffer.file_outliers


@pytest.mark.parametrize(
    ("lead_hours", "row_count", "is_outlying"), [(20, 1, True), (3, 4, True), (3, 200, False)]
)
def test_few_rows_some_hours_ahead_are_outlying(lead_hours, row_count, is_outlying):
    future = NOW + 3600 * lead_hours + 900 * np.arange(row_count)
    timestamps = np.concatenate([NOW - 900 * np.arange(500), future])
    assert find_outliers(timestamps, now=NOW).tolist() == [False] * 500 + [is_outlying] * row_count
