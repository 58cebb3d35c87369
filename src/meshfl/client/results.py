"""Result archives: one node's history and saved models in one small file.

An archive is an xz stream of one MessagePack record. The history is stored by column, which
compresses several times better than its lines do (journal/result-archives.md). Two things are
normalized: times are rounded to milliseconds, and an entry's devices are sorted unless its event
has one element per device. A line that does not decode is kept as it is.
"""

import lzma
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec
from msgspec import Struct

from meshfl.errors import InputError
from meshfl.protocol.history import Entry, Event, Provision, Traffic
from meshfl.protocol.settings import FleetSettings

RESULTS_FORMAT_VERSION = 1
RESULTS_SUFFIX = ".xz"


class NodeResults(Struct, frozen=True):
    settings: FleetSettings
    # JSON lines, as in a history file.
    history: bytes
    # Safetensors files by hexadecimal hash.
    models: dict[str, bytes]


class HistoryColumns(Struct):
    time_deltas_ms: list[int] = []
    nodes: list[str] = []
    events: list[Event] = []
    device_deltas: list[list[int]] = []
    # By line index.
    undecodable_lines: dict[int, bytes] = {}


class ArchiveHeader(Struct):
    format_version: int


class Archive(ArchiveHeader):
    settings: FleetSettings
    history: HistoryColumns
    models: dict[str, bytes]


def compute_deltas(values: list[int]) -> list[int]:
    return [value - previous for previous, value in pairwise([0, *values])]


def split_columns(history: bytes) -> HistoryColumns:
    columns = HistoryColumns()
    decoder = msgspec.json.Decoder(Entry)
    times_ms = []
    for line_index, line in enumerate(history.splitlines(keepends=True)):
        try:
            entry = decoder.decode(line)
        except (msgspec.DecodeError, UnicodeDecodeError):
            columns.undecodable_lines[line_index] = line
            continue
        is_ordered = isinstance(entry.event, Provision | Traffic)
        times_ms.append(round(entry.time * 1000))
        columns.nodes.append(entry.node)
        columns.events.append(entry.event)
        columns.device_deltas.append(
            compute_deltas(entry.devices if is_ordered else sorted(entry.devices))
        )
    columns.time_deltas_ms = compute_deltas(times_ms)
    return columns


def join_columns(columns: HistoryColumns) -> bytes:
    rows = zip(
        accumulate(columns.time_deltas_ms),
        columns.nodes,
        columns.device_deltas,
        columns.events,
        strict=True,
    )
    lines = [
        msgspec.json.encode(Entry(time_ms / 1000, node, list(accumulate(deltas)), event)) + b"\n"
        for time_ms, node, deltas, event in rows
    ]
    for line_index, line in sorted(columns.undecodable_lines.items()):
        lines.insert(line_index, line)
    return b"".join(lines)


def encode_results(results: NodeResults) -> bytes:
    columns = split_columns(results.history)
    archive = Archive(RESULTS_FORMAT_VERSION, results.settings, columns, results.models)
    return lzma.compress(msgspec.msgpack.encode(archive), preset=6 | lzma.PRESET_EXTREME)


def is_results_archive(path: Path) -> bool:
    return path.suffix == RESULTS_SUFFIX


def read_results(path: Path) -> NodeResults:
    try:
        encoded = lzma.decompress(path.read_bytes())
        format_version = msgspec.msgpack.decode(encoded, type=ArchiveHeader).format_version
        if format_version != RESULTS_FORMAT_VERSION:
            raise InputError(
                f"{path} has format version {format_version}, expected {RESULTS_FORMAT_VERSION}; "
                "read it with the meshfl release that wrote it"
            )
        archive = msgspec.msgpack.decode(encoded, type=Archive)
    except (lzma.LZMAError, msgspec.DecodeError) as error:
        raise InputError(
            f"{path} is not a complete result archive ({error}); "
            "write it again with `meshfl export --archive`"
        ) from error
    return NodeResults(archive.settings, join_columns(archive.history), archive.models)
