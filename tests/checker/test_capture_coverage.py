import lzma

import msgspec
import pytest

from meshfl.checker.capture_coverage import find_uncaptured_processes
from meshfl.client.results import encode_results
from meshfl.errors import InputError
from meshfl.protocol.history import Boot, Entry, Stop
from meshfl.protocol.settings import FleetSettings


@pytest.mark.parametrize(
    ("processes", "expected_start_times"),
    [
        pytest.param([(10, 20, "b")], [], id="captured"),
        pytest.param([(9, 20, "")], [9], id="never_captured"),
        pytest.param([(10, 14, "b"), (15, 30, "")], [15], id="restarted_without_capture"),
        pytest.param([(9, 14, "omitted"), (15, 20, "b")], [9], id="omitted_file"),
        pytest.param([(0, 9, ""), (10, 20, "b"), (21, 30, "omitted")], [], id="other_runs"),
        pytest.param([(0, 12, ""), (13, 20, "b")], [], id="rolling_restart"),
    ],
)
def test_a_process_beside_a_captured_one_needs_a_capture(tmp_path, processes, expected_start_times):
    for node, node_processes in {"node-0": [(10, 20, "a")], "node-1": processes}.items():
        with (tmp_path / f"{node}.history").open("wb") as file:
            for start_time, end_time, stem in node_processes:
                boot = Boot(1, "fleet", 0, capture_file=stem and f"{stem}.capture")
                entries = Entry(start_time, node, [], boot), Entry(end_time, node, [], Stop())
                file.write(msgspec.json.Encoder().encode_lines(entries) + b'{"time": 9\n')
    for name in ("a.capture", "b.capture"):
        (tmp_path / name).touch()
    (tmp_path / "log.jsonl").write_bytes(b'{"time": "noon"}\n\xff\n')
    uncaptured = find_uncaptured_processes(list(tmp_path.iterdir()))
    assert [process.start_time for process in uncaptured] == expected_start_times


def write_histories(directory, processes_by_node, suffixes):
    """Each process is a start time, an end time and whether it captures. Return all files."""
    for index, processes in enumerate(processes_by_node):
        node, entries = f"node-{index}", []
        for start_time, end_time, is_captured in processes:
            name = f"{node}-{start_time}.capture" if is_captured else ""
            if is_captured:
                (directory / name).touch()
            boot = Boot(1, "fleet", 0, capture_file=name)
            entries += Entry(start_time + 0.0004, node, [], boot), Entry(end_time, node, [], Stop())
        contents = {
            ".jsonl": msgspec.json.Encoder().encode_lines(entries),
            ".xz": encode_results(FleetSettings(fleet_id="fleet"), entries, {}),
        }
        for suffix in suffixes:
            (directory / f"{node}{suffix}").write_bytes(contents[suffix])
    return list(directory.iterdir())


@pytest.mark.parametrize("suffixes", [[".jsonl"], [".xz"], [".jsonl", ".xz"]], ids="".join)
@pytest.mark.parametrize(
    ("processes", "expected_start_times"),
    [
        pytest.param([(10, 20, True), (21, 30, False)], [], id="rolling_restart"),
        pytest.param([(10, 29, True)], [15], id="still_captures"),
        pytest.param([(10, 29, True), (40, 50, False)], [15], id="later_run"),
        pytest.param([(10, 20, True), (21, 30, True)], [15], id="restarted_with_capture"),
        pytest.param([(0, 16, False), (17, 20, True), (21, 30, False)], [15], id="disjoint"),
        pytest.param([(12, 30, False)], [12], id="never_captured"),
    ],
)
def test_only_a_complete_rolling_restart_ends_the_capture(
    tmp_path, suffixes, processes, expected_start_times
):
    files = write_histories(tmp_path, [[(10, 14, True), (15, 30, False)], processes], suffixes)
    start_times = [round(process.start_time) for process in find_uncaptured_processes(files)]
    assert start_times == expected_start_times


@pytest.mark.parametrize(
    ("first_node", "second_node"),
    [
        pytest.param(
            [(10, 14, True), (15, 17, False), (18, 30, False)],
            [(10, 20, True), (21, 30, False)],
            id="after_its_restart",
        ),
        pytest.param(
            [(10, 14, True), (15, 30, False)],
            [(10, 16, True), (17, 20, True), (21, 30, False)],
            id="before_its_restart",
        ),
    ],
)
def test_a_crash_during_the_removal_of_captures_is_exempt(tmp_path, first_node, second_node):
    files = write_histories(tmp_path, [first_node, second_node], [".jsonl"])
    assert find_uncaptured_processes(files) == []


def test_a_crash_during_the_addition_of_captures_is_exempt(tmp_path):
    crashed = [(0, 12, False), (13, 15, False), (16, 30, True)]
    files = write_histories(tmp_path, [crashed, [(0, 9, False), (10, 30, True)]], [".jsonl"])
    assert find_uncaptured_processes(files) == []


def test_a_crash_does_not_exempt_a_single_node_without_a_capture(tmp_path):
    crashed = [(10, 14, True), (15, 17, False), (18, 30, False)]
    files = write_histories(tmp_path, [crashed, [(10, 30, True)]], [".jsonl"])
    assert [round(process.start_time) for process in find_uncaptured_processes(files)] == [15, 18]


@pytest.mark.parametrize("content", [b"", b"a line of a rotated log\n"])
def test_a_compressed_log_is_no_archive(tmp_path, content):
    path = tmp_path / "node.log.1.xz"
    path.write_bytes(lzma.compress(content))
    assert find_uncaptured_processes([path]) == []


@pytest.mark.parametrize("byte_count", [0, 20, -20])
def test_a_truncated_archive_is_refused(tmp_path, byte_count):
    [path] = write_histories(tmp_path, [[(10, 20, False)]], [".xz"])
    path.write_bytes(path.read_bytes()[:byte_count])
    with pytest.raises(InputError, match="not a complete result archive"):
        find_uncaptured_processes([path])
