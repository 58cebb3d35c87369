"""Checks P5: searches captured messages, records, logs and metrics for tagged samples."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from hashlib import blake2b
from pathlib import Path

import numpy as np

from meshfl.checker.capture import CAPTURE_SUFFIX, get_region_prefix, read_capture
from meshfl.checker.capture_coverage import is_wave_message
from meshfl.checker.encodings import NumberView, decode_message_scalars, decode_views
from meshfl.checker.run_search import RunIndex
from meshfl.checker.value_search import ValueIndex, ValueMatches
from meshfl.checker.verdict import Status
from meshfl.errors import InputError
from meshfl.synthetic.tags import TAG_LENGTH, Tag

CHUNK_BYTES = 1 << 20
# Consecutive chunks of a file overlap by a tag's rows in a table with lines of up to 8 kB.
OVERLAP_BYTES = TAG_LENGTH * 8192
MAX_PRINTED_LEAK_COUNT = 20


@dataclass(frozen=True)
class Leak:
    location: str
    device_id: str
    # Unix time of the tag's first reading.
    timestamp: int
    encoding: str
    sample_count: int


@dataclass
class AuditReport:
    tag_count: int
    # Without a captured message, an audit that finds nothing says nothing about the wire.
    status: Status = "incomplete"
    message_count: int = 0
    # Files and metrics pages other than captures.
    record_count: int = 0
    byte_count: int = 0
    leaks: list[Leak] = field(default_factory=list)
    # Describes the node processes and devices that took part in the run, but are in no capture.
    missing_captures: list[str] = field(default_factory=list)

    def add_report(self, other: "AuditReport") -> None:
        self.message_count += other.message_count
        self.record_count += other.record_count
        self.byte_count += other.byte_count
        self.leaks += other.leaks
        self.update_status()

    def update_status(self) -> None:
        if self.leaks:
            self.status = "violated"
        elif self.message_count and not self.missing_captures:
            self.status = "passed"
        else:
            self.status = "incomplete"

    def format_text(self) -> str:
        cause = "no captured message; run with --capture DIR"
        if self.missing_captures:
            cause = "captures are missing; run each node with --capture DIR, and pass all captures"
        headline = {
            "passed": "P5 holds: no tagged sample found",
            "violated": f"VIOLATION of P5: {len(self.leaks):,} leaks",
            "incomplete": f"Too incomplete to tell: {cause}",
        }[self.status]
        lines = [
            headline,
            f"Searched {self.message_count:,} messages and {self.record_count:,} records, logs and "
            f"metrics pages ({self.byte_count / 1e6:,.1f} MB) for {self.tag_count:,} tags",
        ]
        lines.extend(
            f"{leak.location}: {leak.sample_count} samples of device {leak.device_id}'s tag at "
            f"Unix time {leak.timestamp}, as {leak.encoding}"
            for leak in self.leaks[:MAX_PRINTED_LEAK_COUNT]
        )
        lines.extend(
            f"No capture of {description}"
            for description in self.missing_captures[:MAX_PRINTED_LEAK_COUNT]
        )
        return "\n".join(lines)


class Auditor:
    """Accumulates the results of its searches in `report`."""

    def __init__(self, tags: Sequence[Tag]) -> None:
        if {len(tag.load_kw) for tag in tags} != {TAG_LENGTH}:
            raise InputError(
                f"expected tags of {TAG_LENGTH} samples; run `meshfl generate --tag-samples`"
            )
        self.report = AuditReport(len(tags))
        # By region prefix, the device indexes that sent any captured message, and that received
        # one of a wave.
        self.sources: dict[str, set[int]] = defaultdict(set)
        self.targets: dict[str, set[int]] = defaultdict(set)
        self._tags = tags
        loads = np.array([tag.load_kw for tag in tags])
        self._run_index, self._value_index = RunIndex(loads), ValueIndex(loads)
        self._message_digests: set[bytes] = set()

    def search_file(self, path: Path, own_device_ids: Container[str] = ()) -> None:
        """Search a capture or any other file, which may hold the readings of `own_device_ids`."""
        is_capture = path.suffix == CAPTURE_SUFFIX
        views = self._decode_capture(path) if is_capture else self._decode_file(path)
        self._search_views(str(path), views, own_device_ids)

    def search_bytes(self, location: str, data: bytes) -> None:
        self.report.record_count += 1
        self.report.byte_count += len(data)
        self._search_views(location, decode_views(data), ())

    def _decode_file(self, path: Path) -> Iterator[NumberView]:
        self.report.record_count += 1
        overlap = b""
        with path.open("rb") as file:
            while chunk := file.read(CHUNK_BYTES):
                self.report.byte_count += len(chunk)
                yield from decode_views(overlap + chunk)
                overlap = chunk[-OVERLAP_BYTES:]

    def _decode_capture(self, path: Path) -> Iterator[NumberView]:
        for payloads in self._read_distinct_payloads(path):
            yield from decode_views(b"".join(payloads))
            yield decode_message_scalars(payloads)

    def _read_distinct_payloads(self, path: Path) -> Iterator[list[bytes]]:
        """Yield batches of about CHUNK_BYTES. Most messages are relayed copies of earlier ones."""
        payloads: list[bytes] = []
        batch_bytes, prefix = 0, get_region_prefix(path)
        sources, targets = self.sources[prefix], self.targets[prefix]
        for source, target, payload in read_capture(path):
            sources.add(source)
            if is_wave_message(payload):
                targets.add(target)
            self.report.message_count += 1
            self.report.byte_count += len(payload)
            digest = blake2b(payload, digest_size=16).digest()
            if digest not in self._message_digests:
                self._message_digests.add(digest)
                payloads.append(payload)
                batch_bytes += len(payload)
            if batch_bytes >= CHUNK_BYTES:
                yield payloads
                payloads, batch_bytes = [], 0
        yield payloads

    def _search_views(
        self, location: str, views: Iterable[NumberView], own_device_ids: Container[str]
    ) -> None:
        with np.errstate(all="ignore"):
            found = self._find_tags(views)
        for tag_index, (encoding, sample_count) in sorted(found.items()):
            tag = self._tags[tag_index]
            if tag.device_id not in own_device_ids:
                leak = Leak(location, tag.device_id, tag.timestamp, encoding, sample_count)
                self.report.leaks.append(leak)
        self.report.update_status()

    def _find_tags(self, views: Iterable[NumberView]) -> dict[int, tuple[str, int]]:
        """Return the encoding and the number of samples found, by tag index."""
        found: dict[int, tuple[str, int]] = {}
        matches: dict[str, ValueMatches] = {}
        for encoding, values, strides in views:
            for stride in strides:
                for tag_index in self._run_index.find_tags(values, stride):
                    found.setdefault(tag_index, (encoding, TAG_LENGTH))
            if values.dtype.kind == "f" and encoding != "float16":
                if encoding not in matches:
                    matches[encoding] = ValueMatches(self._value_index, is_text=encoding == "text")
                matches[encoding].add_values(values)
        for encoding, value_matches in matches.items():
            for tag_index, sample_count in value_matches.find_tags().items():
                found.setdefault(tag_index, (encoding, sample_count))
        return found
