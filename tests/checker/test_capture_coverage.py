import msgspec
import pytest

from meshfl.checker.capture_coverage import find_uncaptured_processes
from meshfl.protocol.history import Boot, Entry, Stop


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
