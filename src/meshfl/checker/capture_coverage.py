"""Finds the node processes and devices of an audited run whose messages are in no capture."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import groupby, pairwise
from pathlib import Path

from meshfl.checker.capture import CAPTURE_SUFFIX
from meshfl.checker.files import ENTRY_PREFIX, decode_entry, read_history
from meshfl.client.results import has_foreign_content, is_results_archive
from meshfl.client.status import format_names
from meshfl.protocol.history import Boot, Entry
from meshfl.protocol.mesh_messages import Reply
from meshfl.protocol.regions import Region
from meshfl.protocol.round_messages import Collect

# A MessagePack array header of any length up to 15, followed by the tag of the message type.
WAVE_MESSAGE_PREFIXES = frozenset(
    bytes([header, int(str(message_type.__struct_config__.tag))])
    for header in range(0x91, 0xA0)
    for message_type in (Collect, Reply)
)


@dataclass(eq=False)
class RecordedProcess:
    """A node process, from its Boot entry to its last entry."""

    history_path: Path
    node: str
    capture_file: str
    start_time: float
    end_time: float
    region_names: tuple[str, ...] = ()

    def overlaps_process(self, other: "RecordedProcess") -> bool:
        return self.start_time <= other.end_time and other.start_time <= self.end_time


def is_wave_message(payload: bytes) -> bool:
    """Return whether `payload` is a Collect or a Reply, whose target has sent a message before.

    On field links, a device also sends beacons to neighbors that have never started.
    """
    return payload[:2] in WAVE_MESSAGE_PREFIXES


def list_missing_captures(
    files: Sequence[Path],
    uncaptured_devices: Mapping[str, Collection[int]],
    count_silent_devices: Callable[[], int],
) -> list[str]:
    """Describe what the captures among `files` lack.

    `uncaptured_devices` holds, by the prefix of each region with a capture, the indexes that
    received a wave message and are no source. Only a history names the other regions. Without one,
    `count_silent_devices` must find that every device of the fleet is a source.
    """
    descriptions = [
        f"{process.node}, started at Unix time {process.start_time:.0f} ({process.history_path})"
        for process in find_uncaptured_processes(files)
    ]
    for prefix, devices in sorted(uncaptured_devices.items()):
        if devices:
            indexes = format_names([str(index) for index in sorted(devices)])
            indexes += prefix and f" of the region {prefix[:-1]!r}"
            descriptions.append(f"device indexes {indexes}, to which captured messages were sent")
    # A simulator's capture has no prefix, and covers all regions.
    if any(uncaptured_devices):
        processes = read_distinct_processes(files)
        names = dict.fromkeys(name for process in processes for name in process.region_names)
        missing = (name for name in names if Region(name).cluster_prefix not in uncaptured_devices)
        descriptions += (f"the region {name!r}" for name in missing)
        if not (names or descriptions) and (silent_count := count_silent_devices()) > 0:
            descriptions.append(
                f"{silent_count:,} devices, which may be whole regions; pass the histories too"
            )
    return descriptions


def find_uncaptured_processes(files: Sequence[Path]) -> list[RecordedProcess]:
    """Return the processes without a capture in `files` that ran while one with a capture did."""
    capture_files = {path.name for path in files if path.suffix == CAPTURE_SUFFIX}
    processes = read_distinct_processes(files)
    captured = [process for process in processes if process.capture_file in capture_files]
    spans = merge_restarts(processes, capture_files)
    captured_spans = {spans[process] for process in captured}
    captured_nodes = {process.node for process in captured}
    first_start_time = min((process.start_time for process in captured), default=0.0)

    def precedes_rolling_restart(process: RecordedProcess) -> bool:
        """A rolling restart adds --capture to one node after the other."""
        is_earlier = spans[process].start_time < first_start_time
        return is_earlier and not process.capture_file and process.node in captured_nodes

    # By captured span, the next span of its node, if that one has no --capture.
    successors = {
        span: successor
        for span, successor in pairwise(dict.fromkeys(spans.values()))
        if span.node == successor.node and span in captured_spans and not successor.capture_file
    }

    def follows_rolling_restart(span: RecordedProcess) -> bool:
        """Each node that still captured at the start of `span` stopped capturing during it."""
        return span in successors.values() and all(
            other in successors
            and other.start_time <= span.start_time
            and successors[other].start_time <= span.end_time
            for other in filter(span.overlaps_process, captured_spans)
        )

    return [
        process
        for process in processes
        if process.capture_file not in capture_files
        and any(map(process.overlaps_process, captured))
        and not precedes_rolling_restart(process)
        and not follows_rolling_restart(spans[process])
    ]


def merge_restarts(
    processes: Sequence[RecordedProcess], capture_files: Collection[str]
) -> dict[RecordedProcess, RecordedProcess]:
    """Map each process to its *span*: its node's consecutive processes with or without a capture.

    A restart that neither adds nor removes --capture, as after a crash, then changes nothing.
    """
    spans: dict[RecordedProcess, RecordedProcess] = {}
    for _, group in groupby(
        processes, lambda p: (p.node, bool(p.capture_file), p.capture_file in capture_files)
    ):
        members = list(group)
        spans |= dict.fromkeys(members, replace(members[0], end_time=members[-1].end_time))
    return spans


def read_distinct_processes(files: Sequence[Path]) -> list[RecordedProcess]:
    """Return the longest record of each process, ordered by node and start time."""
    records = [process for path in sorted(files) for process in read_processes(path)]
    records.sort(key=lambda process: process.end_time)
    # Result archives round times to milliseconds.
    processes = {(process.node, round(process.start_time * 1000)): process for process in records}
    return [processes[key] for key in sorted(processes)]


def _read_intact_entries(path: Path) -> Iterator[Entry]:
    if is_results_archive(path):
        yield from () if has_foreign_content(path) else read_history(path)
        return
    with path.open("rb") as file:
        if file.read(len(ENTRY_PREFIX)) == ENTRY_PREFIX:
            file.seek(0)
            yield from filter(None, map(decode_entry, file))


def read_processes(path: Path) -> list[RecordedProcess]:
    """Return the processes of a history or result archive, or an empty list for other files."""
    processes: list[RecordedProcess] = []
    current_processes: dict[str, RecordedProcess] = {}
    for entry in _read_intact_entries(path):
        if isinstance(event := entry.event, Boot):
            processes.append(
                RecordedProcess(
                    path,
                    entry.node,
                    event.capture_file,
                    entry.time,
                    entry.time,
                    event.get_region().names,
                )
            )
            current_processes[entry.node] = processes[-1]
        elif entry.node in current_processes:
            current_processes[entry.node].end_time = entry.time
    return processes
