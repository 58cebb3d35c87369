"""Finds input files and reads histories."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from fnmatch import fnmatchcase
from itertools import zip_longest
from pathlib import Path
from typing import TypeVar

import msgspec

from meshfl.checker.copies import EpochTimeline, select_copy
from meshfl.client.results import RESULTS_SUFFIX, is_results_archive, join_columns, read_results
from meshfl.errors import InputError
from meshfl.protocol.history import Boot, Commit, Entry, Persist, Traffic

HISTORY_PATTERNS = ("*.jsonl", f"*{RESULTS_SUFFIX}")
ENTRY_PREFIX = b'{"time"'
BOOT_TAG = b'"boot"'
ENTRY_DECODER = msgspec.json.Decoder(Entry)
# A worker process takes about as long to start as to check this much.
MIN_PARALLEL_BYTES = 8 << 20
# Each worker holds the entries of one region.
MAX_WORKER_COUNT = 16

Result = TypeVar("Result")


def find_files(paths: Iterable[Path | str], *patterns: str) -> list[Path]:
    """Return the given files and the files matching `patterns` under the given directories."""
    files: dict[Path, Path] = {}
    for path in map(Path, paths):
        if not path.exists():
            raise InputError(f"{path} does not exist; pass an existing file or directory")
        matches = (
            file
            for file in path.rglob("*")
            if any(fnmatchcase(file.name.lower(), pattern) for pattern in patterns)
        )
        for file in sorted(matches) if path.is_dir() else [path]:
            if file.is_file():
                files.setdefault(file.resolve(), file)
    return list(files.values())


def decode_entry(line: bytes) -> Entry | None:
    try:
        return ENTRY_DECODER.decode(line)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def read_history(path: Path) -> Iterator[Entry]:
    """Return the entries of a history file or a result archive."""
    if is_results_archive(path):
        return join_columns(read_results(path).history)
    return _read_lines(path)


def _read_lines(path: Path) -> Iterator[Entry]:
    """A crash may have torn the last line, or one before a Boot."""
    torn_line_number = 0
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            entry = decode_entry(line)
            if entry is None:
                if line.isspace():
                    continue
                is_first_failure = not torn_line_number
                torn_line_number = torn_line_number or line_number
                # A restarted node appends its Boot entry directly to the torn line.
                entry = decode_entry(line[line.rfind(ENTRY_PREFIX) :])
                if entry is None and is_first_failure:
                    continue
            if entry is None or (torn_line_number and not isinstance(entry.event, Boot)):
                raise InputError(
                    f"{path}, line {torn_line_number}: not a history entry; "
                    "pass files written by `meshfl node --history`, `up` or `simulate`"
                )
            torn_line_number = 0
            yield entry


def read_histories(paths: Iterable[Path]) -> Iterator[Entry]:
    """Skip earlier copies of a file, and order the files of one node by epoch, not by clock.

    The files of a node's further copies, which ran concurrently, are read as those of other nodes.
    """
    branches: dict[str, dict[int, list[Path]]] = defaultdict(lambda: defaultdict(list))
    for path in paths:
        if first_entry := next(read_history(path), None):
            add_branch(branches[first_entry.node][get_milliseconds(first_entry)], path)
    for node in sorted(branches):
        for index, path in assign_copies(list(branches[node].values())):
            entries, name = read_history(path), f"{node} (copy {index + 1})"
            yield from (
                (msgspec.structs.replace(e, node=name) for e in entries) if index else entries
            )


def map_region_files(
    function: Callable[[list[Path]], Result], paths: Sequence[Path]
) -> list[Result]:
    """Call `function` for groups of histories that share no region, on several cores if large."""
    groups = _group_by_region(paths)
    if len(groups) == 1 or sum(path.stat().st_size for path in paths) < MIN_PARALLEL_BYTES:
        return list(map(function, groups))
    from joblib import Parallel, cpu_count, delayed

    run_tasks = Parallel(min(cpu_count(), len(groups), MAX_WORKER_COUNT))
    return list(run_tasks(map(delayed(function), groups)))


def _group_by_region(paths: Sequence[Path]) -> list[list[Path]]:
    first_entries = {path: next(read_history(path), None) for path in paths}
    boots = {path: e.event for path, e in first_entries.items() if e and isinstance(e.event, Boot)}
    regions = {path: boot.get_region() for path, boot in boots.items()}
    if len(set(regions.values())) < 2 or any(map(_has_several_regions, regions)):
        return [list(paths)]
    groups = defaultdict(list)
    for path in paths:
        groups[regions.get(path)].append(path)
    return list(groups.values())


def _has_several_regions(path: Path) -> bool:
    """A simulator's history has, as does a concatenation of those of nodes."""
    if is_results_archive(path):
        return False
    with path.open("rb") as file:
        entries = (decode_entry(line) for line in file if BOOT_TAG in line)
        return len({e.event.get_region() for e in entries if e and isinstance(e.event, Boot)}) > 1


def assign_copies(groups: list[list[Path]]) -> Iterator[tuple[int, Path]]:
    """Yield one node's files in order, each with the index of the copy that wrote it.

    The files of one of `groups` start with the same entry, and so are of different copies.
    """
    paths = [path for group in groups for path in group]
    if len(paths) == 1:
        yield 0, paths[0]
        return
    timelines = {path: EpochTimeline(read_history(path)) for path in paths}
    copies: list[list[EpochTimeline]] = []
    for group in sorted(groups, key=lambda group: timelines[group[0]].first_confirmation):
        for path in group:
            index = select_copy(timelines[path], copies) if path == group[0] else len(copies)
            if index == len(copies):
                copies.append([])
            copies[index].append(timelines[path])
            yield index, path


def get_milliseconds(entry: Entry) -> int:
    """Result archives round times to milliseconds."""
    return round(entry.time * 1000)


def add_branch(branches: list[Path], path: Path) -> None:
    """Add `path` to `branches`, which start with the same entry, and keep none that is a prefix."""
    for index, other_path in enumerate(branches):
        has_archive = is_results_archive(path) or is_results_archive(other_path)
        read_entries = read_outline if has_archive else read_history
        for entry, other in zip_longest(read_entries(path), read_entries(other_path)):
            if entry is None or other is None:
                branches[index] = other_path if entry is None else path
                return
            is_boot = isinstance(entry.event, Boot) or isinstance(other.event, Boot)
            is_other_boot = is_boot and get_milliseconds(entry) != get_milliseconds(other)
            if is_other_boot or entry.event != other.event:
                break
        else:
            branches[index] = max(other_path, path, key=count_events)
            return
        if not is_boot or find_first_commit(path) != find_first_commit(other_path):
            raise InputError(f"{other_path} and {path} are of different runs; verify one at a time")
    branches.append(path)


def read_outline(path: Path) -> Iterator[Entry]:
    """Yield the boots and each boot's committed epochs, which a result archive leaves unchanged."""
    commits: dict[int, Entry] = {}
    for entry in read_history(path):
        if isinstance(event := entry.event, Boot):
            yield from map(commits.pop, sorted(commits))
            yield entry
        elif isinstance(event, Commit):
            commit = Commit(event.epoch, event.epoch_hash, None)
            commits[event.epoch] = msgspec.structs.replace(entry, event=commit)
    yield from map(commits.pop, sorted(commits))


def count_events(path: Path) -> int:
    """Count each device's events, except for the kinds that a result archive reduces."""
    entries = read_history(path)
    return sum(len(e.devices) for e in entries if not isinstance(e.event, Persist | Traffic))


def find_first_commit(path: Path) -> Commit | None:
    """Return the first commit of a member. Its record holds a nonce, and so identifies the run."""
    events = (entry.event for entry in read_history(path))
    return next((event for event in events if isinstance(event, Commit) and event.cluster_id), None)
