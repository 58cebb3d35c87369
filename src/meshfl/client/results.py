"""Result archives: one node's history and saved models in one small file.

An archive is an xz stream of one MessagePack record. The history is stored by column, which
compresses about twice as well as its lines do (journal/result-archives.md).
"""

import lzma
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from meshfl.errors import InputError
from meshfl.protocol.history import Entry, Event, HeadSummary, Propose
from meshfl.protocol.records import Version
from meshfl.protocol.settings import FleetSettings

RESULTS_FORMAT_VERSION = 1
RESULTS_SUFFIX = ".xz"
HASH_PATTERN = re.compile(rb'(?<=")[0-9a-f]{64}(?=")')
# JSON contains no NUL byte. It stands for the next new hash, or, if a number follows, for the
# hash that many positions before that one.
REFERENCE_PATTERN = re.compile(rb"\x00([0-9]*)")
# Only an event has the field "type", and a string cannot hold an unescaped quote.
EVENT_SEPARATOR_PATTERN = re.compile(rb',(?=\{"type":)')
EVENT_DECODER = msgspec.json.Decoder(Event)
# Replaces the parent_hash and record_hash of a head that extends the last one proposed.
DERIVED_HASH = "="


class HistoryColumns(Struct):
    time_deltas_ms: list[int]
    nodes: list[str]
    device_deltas: list[list[int]]
    # A JSON array in which references into `hashes` replace the hashes.
    events: bytes
    hashes: list[bytes]


class ArchiveHeader(Struct):
    format_version: int


class Archive(ArchiveHeader):
    settings: FleetSettings
    history: HistoryColumns
    # Safetensors files by hexadecimal hash.
    models: dict[str, bytes]
    # The Unix time at which the latest `meshfl up` in the node's state directory ended, if any.
    run_end_time: float | None = None


def compute_deltas(values: list[int]) -> list[int]:
    return [value - previous for previous, value in pairwise([0, *values])]


def extract_hashes(text: bytes) -> tuple[bytes, list[bytes]]:
    indexes: dict[bytes, int] = {}

    def build_reference(match: re.Match[bytes]) -> bytes:
        if match[0] in indexes:
            return b"\x00%d" % (len(indexes) - indexes[match[0]])
        indexes[match[0]] = len(indexes)
        return b"\x00"

    text = HASH_PATTERN.sub(build_reference, text)
    return text, [bytes.fromhex(digits.decode()) for digits in indexes]


def decode_events(columns: HistoryColumns) -> Iterator[Event]:
    """Decode one event at a time, since several readers need only the first."""
    used_count = 0

    def resolve_reference(match: re.Match[bytes]) -> bytes:
        nonlocal used_count
        used_count += not match[1]
        return columns.hashes[used_count - int(match[1] or 1)].hex().encode()

    for text in EVENT_SEPARATOR_PATTERN.split(columns.events[1:-1]) if columns.nodes else ():
        yield EVENT_DECODER.decode(REFERENCE_PATTERN.sub(resolve_reference, text))


def compute_record_hash(head: HeadSummary) -> str:
    hashes = bytes.fromhex(head.model_hash), bytes.fromhex(head.parent_hash)
    return Version(head.cluster_id, head.version, head.round, *hashes).record_hash.hex()


def omit_derived_hashes(head: HeadSummary, record_hashes: dict[str, str]) -> HeadSummary:
    previous_hash = record_hashes.get(head.cluster_id)
    record_hashes[head.cluster_id] = head.record_hash
    if (head.parent_hash, head.record_hash) == (previous_hash, compute_record_hash(head)):
        return replace(head, parent_hash=DERIVED_HASH, record_hash=DERIVED_HASH)
    return head


def restore_derived_hashes(head: HeadSummary, record_hashes: dict[str, str]) -> HeadSummary:
    if head.record_hash == DERIVED_HASH:
        head = replace(head, parent_hash=record_hashes[head.cluster_id])
        head = replace(head, record_hash=compute_record_hash(head))
    record_hashes[head.cluster_id] = head.record_hash
    return head


def map_heads(
    events: Iterable[Event], convert_head: Callable[[HeadSummary, dict[str, str]], HeadSummary]
) -> Iterator[Event]:
    """`convert_head` keeps the record_hash of each cluster's last head in its second argument."""
    record_hashes: dict[str, str] = {}
    return (
        replace(event, heads=tuple(convert_head(head, record_hashes) for head in event.heads))
        if isinstance(event, Propose)
        else event
        for event in events
    )


def split_columns(entries: Sequence[Entry]) -> HistoryColumns:
    events = list(map_heads((entry.event for entry in entries), omit_derived_hashes))
    return HistoryColumns(
        compute_deltas([round(entry.time * 1000) for entry in entries]),
        [entry.node for entry in entries],
        [compute_deltas(entry.devices) for entry in entries],
        *extract_hashes(msgspec.json.encode(events)),
    )


def join_columns(columns: HistoryColumns) -> Iterator[Entry]:
    events = map_heads(decode_events(columns), restore_derived_hashes)
    times_ms = accumulate(columns.time_deltas_ms)
    rows = zip(times_ms, columns.nodes, columns.device_deltas, events, strict=True)
    for time_ms, node, deltas, event in rows:
        yield Entry(time_ms / 1000, node, list(accumulate(deltas)), event)


def encode_results(
    settings: FleetSettings,
    entries: Sequence[Entry],
    models: dict[str, bytes],
    run_end_time: float | None = None,
) -> bytes:
    """Return an archive. Times are rounded to milliseconds."""
    archive = Archive(
        RESULTS_FORMAT_VERSION, settings, split_columns(entries), models, run_end_time
    )
    # pb=0 tells xz that the data has no alignment. The extreme preset, which is `nice_len` with a
    # `depth` of 512, saves another 0.3% in twice the time.
    filters = [{"id": lzma.FILTER_LZMA2, "preset": 6, "nice_len": 273, "depth": 16, "pb": 0}]
    return lzma.compress(msgspec.msgpack.encode(archive), filters=filters)


def is_results_archive(path: Path) -> bool:
    return path.suffix.lower() == RESULTS_SUFFIX


def has_foreign_content(path: Path) -> bool:
    """Return whether `path` is a readable xz stream of other data, such as a rotated log."""
    first_key = msgspec.msgpack.encode(ArchiveHeader.__struct_fields__[0])
    try:
        with lzma.open(path) as file:
            # The first byte is the header of the MessagePack map.
            return file.read(1 + len(first_key))[1:] != first_key
    except (lzma.LZMAError, EOFError):
        return False


def read_results(path: Path) -> Archive:
    try:
        encoded = lzma.decompress(path.read_bytes())
        format_version = msgspec.msgpack.decode(encoded, type=ArchiveHeader).format_version
        if format_version != RESULTS_FORMAT_VERSION:
            raise InputError(
                f"{path} has format version {format_version}, expected {RESULTS_FORMAT_VERSION}; "
                "read it with the meshfl release that wrote it"
            )
        return msgspec.msgpack.decode(encoded, type=Archive)
    except (lzma.LZMAError, msgspec.DecodeError) as error:
        raise InputError(
            f"{path} is not a complete result archive ({error}); "
            "write it again with `meshfl collect`"
        ) from error
