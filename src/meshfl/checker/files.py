"""Finds input files and reads histories."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from fnmatch import fnmatchcase
from io import BytesIO
from itertools import zip_longest
from pathlib import Path
from typing import BinaryIO

import msgspec

from meshfl.client.results import RESULTS_SUFFIX, is_results_archive, read_results
from meshfl.errors import InputError
from meshfl.protocol.history import Boot, Commit, Entry

HISTORY_PATTERNS = ("*.jsonl", f"*{RESULTS_SUFFIX}")
ENTRY_PREFIX = b'{"time"'
ENTRY_DECODER = msgspec.json.Decoder(Entry)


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


def open_history(path: Path) -> BinaryIO:
    return BytesIO(read_results(path).history) if is_results_archive(path) else path.open("rb")


def decode_entry(line: bytes) -> Entry | None:
    try:
        return ENTRY_DECODER.decode(line)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def read_history(path: Path) -> Iterator[Entry]:
    """Yield the entries of a file. A crash may have torn its last line, or one before a Boot."""
    torn_line_number = 0
    with open_history(path) as file:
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


def order_histories(paths: Iterable[Path]) -> list[Path]:
    """Drop earlier copies of a file, and order the files of one node by epoch, not by clock."""
    longest: dict[tuple[str, float], Path] = {}
    for path in paths:
        if first_entry := next(read_history(path), None):
            # Result archives round times to milliseconds.
            key = first_entry.node, round(first_entry.time * 1000)
            longest[key] = choose_longer_copy(longest[key], path) if key in longest else path
    file_counts = Counter(node for node, _ in longest)
    sort_keys = {
        path: (node, find_first_confirmation(path) if file_counts[node] > 1 else 0)
        for (node, _), path in longest.items()
    }
    return sorted(sort_keys, key=sort_keys.__getitem__)


def choose_longer_copy(first: Path, second: Path) -> Path:
    for first_entry, second_entry in zip_longest(read_history(first), read_history(second)):
        if first_entry is None or second_entry is None:
            return second if first_entry is None else first
        if first_entry.event != second_entry.event:
            raise InputError(f"{first} and {second} are of different runs; verify one at a time")
    return first


def find_first_confirmation(path: Path) -> float:
    events = (entry.event for entry in read_history(path))
    epochs = (event.epoch for event in events if isinstance(event, Commit) and event.cluster_id)
    return next(epochs, math.inf)
