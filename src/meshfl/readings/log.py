"""The layout of posted readings in a key-value store, and reads of them. It writes nothing itself.

j<sequence>          journal: up to MAX_ROW_ENTRIES entries of one request, for any devices
c<slot><start>       chunk: one device's readings from `start` up to its next chunk, in time order
readings/clock       a Unix time that the node's clock had not passed at any write
readings/clock<slot> a ClockCorrection of one device
readings/ahead<slot> the Unix end time of the history that admitted a future reading; 0 if replaced
readings/cut<slot>   that end, if the history was corrected while it lay in the future; else 0
readings/order<slot> the sender's sequence number of the last post that may be a correction

Rows name a device by its *slot*, which belongs to its identifier (node.storage.reading_owners). A
parameter `device` is a device index.

A request costs one commit, however many devices it names. The journal's content is also in
memory, as each device's *pending* readings. Compaction merges them into chunks, and then deletes
the journal rows. A timestamp keeps its last load, so after a crash between those two steps,
replaying the journal over the chunks changes nothing. A pending NaN load withdraws the earlier
one, and is not copied to a chunk.
"""

import math
import struct
import sys
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

READING_TYPE = np.dtype([("timestamp_us", "<i8"), ("load_kw", "<f4")])
READING_FORMAT = struct.Struct("<qf")
ENTRY_TYPE = np.dtype([("device", "<u4"), *READING_TYPE.descr])
# Arrays of READING_TYPE and of ENTRY_TYPE.
Readings = NDArray[np.void]
Entries = NDArray[np.void]

# With regular timestamps, a full chunk just fits a 4,096-byte page of the store.
MAX_CHUNK_READINGS = 960
# The size of a journal row, and of a run of pending readings. It bounds their temporary copies.
MAX_ROW_ENTRIES = 4096
# `clock_bound` lies this far after the time of its write. A smaller step back can go unnoticed.
CLOCK_BOUND_SECONDS = 60
# A history file that ends in the future admits posts up to this long after its end.
ADMITTED_SECONDS = 7 * 86_400

_JOURNAL_KEY = struct.Struct(">cQ")
_CHUNK_KEY = struct.Struct(">cIQ")
_CLOCK_KEY = b"readings/clock"
_ADMISSION_KEY = b"readings/ahead"
_CORRECTED_END_KEY = b"readings/cut"
_SEQUENCE_KEY = b"readings/order"
_CORRECTION_FORMAT = struct.Struct(">QQ")
_COUNT_BYTES = 2
# About 2 MB. Scans grow to this size, since the store counts all chunks of the slot for each.
_MAX_SCAN_CHUNK_COUNT = 512
_TIMESTAMP_BYTES = READING_TYPE["timestamp_us"].itemsize
_OPAQUE_ENTRY_TYPE = np.dtype([("device", "<u4"), ("reading", f"V{READING_TYPE.itemsize}")])


class RowReader(Protocol):
    def read_value(self, key: bytes) -> bytes | None: ...

    def scan_prefix(self, prefix: bytes) -> list[tuple[bytes, bytes]]: ...

    def scan_backward(self, start: bytes, stop: bytes, row_count: int) -> list[tuple[bytes, bytes]]:
        """Return, in descending order, the last `row_count` rows of a half-open key range."""


class ClockCorrection(NamedTuple):
    """Records that a device has followed the node's clock, behind its own logged readings."""

    # It applies until the clock passes this bound, which none of those readings lies far beyond.
    clock_bound: int
    # The newest reading that the device has posted since.
    newest_us: int


class ReadingLog:
    """Without a `store`, all readings stay pending."""

    def __init__(self, store: RowReader | None = None) -> None:
        self._store = store
        # By device, its slot, if that is not its index.
        self._slots: dict[int, int] = {}
        # By slot, READING_TYPE records in order of arrival.
        self._pending: dict[int, bytearray] = defaultdict(bytearray)
        self.pending_count = 0
        # Keeps acknowledged readings from lying in the future after the node's clock was set back.
        self.clock_bound = 0 if store else math.inf
        # By slot.
        self._clock_corrections: dict[int, ClockCorrection] = {}
        # By slot, `newest_us` of the last correction that was built. It may not be durable yet.
        self._submitted_newest_us: dict[int, int] = {}
        # By slot.
        self._admitting_history_ends: dict[int, int] = {}
        for prefix in (_CLOCK_KEY, _ADMISSION_KEY):
            self.add_clock_rows(dict(store.scan_prefix(prefix)) if store else {})
        # By slot. Both change before their rows are durable.
        self._corrected_history_ends = _read_slot_numbers(store, _CORRECTED_END_KEY)
        self._correction_sequences = _read_slot_numbers(store, _SEQUENCE_KEY)
        # The journal rows whose entries were added and which are not deleted yet.
        self.journal_sequences = range(0)
        if rows := store.scan_prefix(b"j") if store else []:
            first, last = (_JOURNAL_KEY.unpack(rows[index][0])[1] for index in (0, -1))
            self.journal_sequences = range(first, last + 1)
            self.add_journal_entries(
                np.frombuffer(b"".join(value for _, value in rows), ENTRY_TYPE)
            )

    def set_slot(self, device: int, slot: int) -> None:
        if slot != self._get_slot(device):
            self._slots[device] = slot

    def _get_slot(self, device: int) -> int:
        return self._slots.get(device, device)

    def get_clock_correction(self, device: int) -> ClockCorrection | None:
        correction = self._clock_corrections.get(self._get_slot(device))
        return correction if correction and correction.clock_bound >= self.clock_bound else None

    def build_correction_row(
        self, device: int, newest_us: int, kept_stop_us: int
    ) -> dict[bytes, bytes]:
        """The row keeps a later `newest_us` of an earlier row, if it precedes `kept_stop_us`."""
        slot, correction = self._get_slot(device), self.get_clock_correction(device)
        earlier = self._submitted_newest_us.get(slot, 0), correction.newest_us if correction else 0
        newest_us = max([newest_us, *(value for value in earlier if value < kept_stop_us)])
        self._submitted_newest_us[slot] = newest_us
        bound = max(
            int(self.clock_bound), self.get_admitting_history_end(device) + ADMITTED_SECONDS
        )
        value = _CORRECTION_FORMAT.pack(bound, newest_us)
        return {_CLOCK_KEY + slot.to_bytes(4): value}

    def get_admitting_history_end(self, device: int) -> int:
        return self._admitting_history_ends.get(self._get_slot(device), 0)

    def build_admission_row(self, device: int, history_end: int) -> dict[bytes, bytes]:
        """Record that a history which ends at `history_end` has admitted a future reading."""
        return {_ADMISSION_KEY + self._get_slot(device).to_bytes(4): history_end.to_bytes(8)}

    def get_corrected_history_end(self, device: int) -> int:
        return self._corrected_history_ends.get(self._get_slot(device), 0)

    def record_corrected_history_end(self, device: int, history_end: int) -> dict[bytes, bytes]:
        """Apply `history_end` at once, and return its row."""
        self._corrected_history_ends[slot := self._get_slot(device)] = history_end
        return {_CORRECTED_END_KEY + slot.to_bytes(4): history_end.to_bytes(8)}

    def get_correction_sequence(self, device: int) -> int:
        return self._correction_sequences.get(self._get_slot(device), 0)

    def record_correction_sequence(self, device: int, sequence: int) -> dict[bytes, bytes]:
        """Apply `sequence` at once, and return its row."""
        self._correction_sequences[slot := self._get_slot(device)] = sequence
        return {_SEQUENCE_KEY + slot.to_bytes(4): sequence.to_bytes(8)}

    def add_clock_rows(self, rows: dict[bytes, bytes]) -> None:
        """Apply durable rows of build_clock_row, build_correction_row and build_admission_row."""
        for key, value in rows.items():
            if key.startswith(_ADMISSION_KEY):
                slot = int.from_bytes(key.removeprefix(_ADMISSION_KEY))
                self._admitting_history_ends[slot] = int.from_bytes(value)
            elif slot_bytes := key.removeprefix(_CLOCK_KEY):
                # Earlier rows can have a third field.
                correction = ClockCorrection(*_CORRECTION_FORMAT.unpack_from(value))
                self._clock_corrections[int.from_bytes(slot_bytes)] = correction
            else:
                self.clock_bound = int.from_bytes(value)

    def build_journal_entries(self, entries: Entries) -> Entries:
        """Return `entries` with each device replaced by its slot."""
        if self._slots:
            entries = entries.copy()
            entries["device"] = list(map(self._get_slot, entries["device"].tolist()))
        return entries

    def add_entries(self, entries: Entries) -> None:
        self.add_journal_entries(self.build_journal_entries(entries))

    def add_journal_entries(self, entries: Entries) -> None:
        for slot, records in split_entries(entries):
            self._pending[slot] += records
        self.pending_count += len(entries)

    def has_readings(self, device: int) -> bool:
        return self.is_slot_used(self._get_slot(device))

    def is_slot_used(self, slot: int) -> bool:
        return slot in self._pending or self._find_last_slot(slot, slot + 1) is not None

    def select_logged_devices(self, devices: Collection[int]) -> list[int]:
        """Return those that have readings. The others take one query together."""
        start, stop = min(devices, default=0), max(devices, default=0) + 1
        stored = set()
        while (slot := self._find_last_slot(start, stop)) is not None:
            stored.add(stop := slot)

        def is_logged(device: int) -> bool:
            if device in self._slots:
                return self.has_readings(device)
            return device in stored or device in self._pending

        return list(filter(is_logged, devices))

    def _find_last_slot(self, start: int, stop: int) -> int | None:
        """Return the highest slot in range(start, stop) that has a chunk."""
        start_key, stop_key = (_CHUNK_KEY.pack(b"c", slot, 0) for slot in (start, stop))
        rows = [] if self._store is None else self._store.scan_backward(start_key, stop_key, 1)
        return _CHUNK_KEY.unpack(rows[0][0])[1] if rows else None

    def count_pending_devices(self) -> int:
        return len(self._pending)

    def list_pending_slots(self) -> list[int]:
        return sorted(self._pending)

    def get_pending_readings(self, slot: int) -> Readings:
        return np.frombuffer(bytes(self._pending.get(slot, b"")), READING_TYPE)

    def remove_pending_readings(self, slot: int, reading_count: int) -> None:
        """Forget the oldest pending readings of `slot`, once its chunks hold them durably."""
        self.pending_count -= reading_count
        if remainder := self._pending.pop(slot)[reading_count * READING_TYPE.itemsize :]:
            self._pending[slot] = remainder

    def read_readings(self, device: int) -> Readings:
        """Return all of the device's readings, in time order."""
        return join_readings(list(self.read_backward(device, 0, sys.maxsize))[::-1])

    def read_backward(self, device: int, start_us: int, stop_us: int) -> Iterator[Readings]:
        """Yield the readings of a half-open time range in ascending runs, the newest run first."""
        slot = self._get_slot(device)
        pending = self._select_pending_readings(slot, start_us, stop_us)
        for chunk_start_us, chunk in self._iterate_chunks(slot, stop_us):
            # If a split is reverted between two scans, the next chunk overlaps this one.
            readings, stop_us = _clip_readings(chunk, start_us, stop_us), chunk_start_us
            if len(pending) and pending["timestamp_us"][-1] >= chunk_start_us:
                index = pending["timestamp_us"].searchsorted(chunk_start_us)
                yield from _merge_backward(readings, pending[index:])
                pending = pending[:index]
            elif len(readings):
                yield readings
            if chunk_start_us <= start_us:
                break
        if len(pending):
            yield from _merge_backward(pending[:0], pending)

    def _select_pending_readings(self, slot: int, start_us: int, stop_us: int) -> Readings:
        """Return a copy in time order. A view would keep the bytearray from growing."""
        pending = np.frombuffer(self._pending.get(slot, b""), READING_TYPE)
        if not len(pending):
            return pending
        timestamps = pending["timestamp_us"]
        return sort_readings(pending[(timestamps >= start_us) & (timestamps < stop_us)])

    def build_chunk_rows(self, slot: int, readings: Readings) -> dict[bytes, bytes]:
        """Return the rows that merge `readings`, in order of arrival, into the chunks of `slot`."""
        rows: dict[bytes, bytes] = {}
        readings = sort_readings(readings)
        while len(readings):
            chunks = self._iterate_chunks(slot, int(readings["timestamp_us"][-1]) + 1)
            start_us, chunk = next(chunks, (0, readings[:0]))
            index = readings["timestamp_us"].searchsorted(start_us)
            readings, added = readings[:index], readings[index:]
            merged = _merge_readings(chunk, added)
            size = MAX_CHUNK_READINGS
            if (
                len(merged) > size
                and len(chunk)
                and added["timestamp_us"][0] < chunk["timestamp_us"][-1]
            ):
                # Equal parts, or each late reading for a full chunk would split off a tiny one.
                size = math.ceil(len(merged) / math.ceil(len(merged) / size))
            for offset in range(0, max(len(merged), 1), size):
                key_us = int(merged["timestamp_us"][offset]) if offset else start_us
                rows[_CHUNK_KEY.pack(b"c", slot, key_us)] = encode_chunk(merged[offset:][:size])
        return rows

    def _iterate_chunks(self, slot: int, stop_us: int) -> Iterator[tuple[int, Readings]]:
        """Yield the start and content of the chunks that start before `stop_us`, newest first."""
        start_key, stop_key = (_CHUNK_KEY.pack(b"c", slot, bound) for bound in (0, stop_us))
        # Most callers need one chunk. A whole window of 15-minute readings has four.
        row_count = 1
        while self._store and stop_key != start_key:
            if not (rows := self._store.scan_backward(start_key, stop_key, row_count)):
                return
            for key, value in rows:
                yield _CHUNK_KEY.unpack(key)[2], decode_chunk(value)
            stop_key, row_count = rows[-1][0], min(3 * row_count, _MAX_SCAN_CHUNK_COUNT)


def _read_slot_numbers(store: RowReader | None, prefix: bytes) -> dict[int, int]:
    rows = store.scan_prefix(prefix) if store else []
    return {int.from_bytes(key.removeprefix(prefix)): int.from_bytes(value) for key, value in rows}


def build_journal_key(sequence: int) -> bytes:
    return _JOURNAL_KEY.pack(b"j", sequence)


def build_clock_row(now: float) -> dict[bytes, bytes]:
    """Return the row that stores a `clock_bound` for a write at `now`."""
    return {_CLOCK_KEY: (int(now) + CLOCK_BOUND_SECONDS).to_bytes(8)}


def split_entries(entries: Entries) -> Iterator[tuple[int, bytes]]:
    """Yield each device with its READING_TYPE records, which keep their order."""
    if len(entries) == 1:
        yield int(entries["device"][0]), entries.tobytes()[-READING_TYPE.itemsize :]
        return
    if len(entries) and (entries["device"] == (device := int(entries["device"][0]))).all():
        yield device, entries.view(_OPAQUE_ENTRY_TYPE)["reading"].tobytes()
        return
    ordered = entries.view(_OPAQUE_ENTRY_TYPE).take(np.argsort(entries["device"], kind="stable"))
    devices, starts = np.unique(ordered["device"], return_index=True)
    records = ordered["reading"].tobytes()
    offsets = [*(starts * READING_TYPE.itemsize).tolist(), len(records)]
    for index, device in enumerate(devices.tolist()):
        yield device, records[offsets[index] : offsets[index + 1]]


def join_readings(parts: Iterable[Readings]) -> Readings:
    # np.concatenate spends 10 microseconds on promoting the structured type.
    return np.frombuffer(b"".join([part.tobytes() for part in parts]), READING_TYPE)


def _merge_backward(stored: Readings, pending: Readings) -> Iterator[Readings]:
    """Yield `_merge_readings` of two ascending arrays in runs of bounded size, the newest first."""
    while len(pending) > MAX_ROW_ENTRIES:
        pending, newest = pending[:-MAX_ROW_ENTRIES], pending[-MAX_ROW_ENTRIES:]
        index = stored["timestamp_us"].searchsorted(newest["timestamp_us"][0])
        yield from _merge_backward(stored[index:], newest)
        stored = stored[:index]
    if len(readings := _merge_readings(stored, pending)):
        yield readings


def _merge_readings(*parts: Readings) -> Readings:
    """Return the readings that remain if each part corrects or withdraws those of earlier ones."""
    readings = sort_readings(join_readings(parts))
    is_withdrawn = np.isnan(readings["load_kw"])
    return readings.compress(~is_withdrawn) if is_withdrawn.any() else readings


def sort_readings(readings: Readings) -> Readings:
    """Return `readings` in time order. Of equal timestamps, only the last remains."""
    timestamps = readings["timestamp_us"]
    if (timestamps[1:] > timestamps[:-1]).all():
        return readings
    _, indexes = np.unique(timestamps[::-1], return_index=True)
    return readings.take(len(readings) - 1 - indexes)


def _clip_readings(readings: Readings, start_us: int, stop_us: int) -> Readings:
    start, stop = readings["timestamp_us"].searchsorted((start_us, stop_us))
    return readings[start:stop]


def encode_chunk(readings: Readings) -> bytes:
    """The count, the loads, and the deflated byte planes of the timestamps' differences.

    Loads are not compressed, so that neither the size nor the time of a write depends on them.
    """
    differences = readings["timestamp_us"].copy()
    differences[1:] -= readings["timestamp_us"][:-1]
    planes = differences.view(np.uint8).reshape(-1, _TIMESTAMP_BYTES).T.tobytes()
    header = len(readings).to_bytes(_COUNT_BYTES)
    return header + readings["load_kw"].tobytes() + zlib.compress(planes, zlib.Z_BEST_SPEED)


def decode_chunk(value: bytes) -> Readings:
    readings = np.empty(int.from_bytes(value[:_COUNT_BYTES]), READING_TYPE)
    readings["load_kw"] = loads = np.frombuffer(value, "<f4", len(readings), _COUNT_BYTES)
    readings["timestamp_us"] = _decode_timestamps(value[_COUNT_BYTES + loads.nbytes :])
    return readings


@lru_cache(maxsize=8)
def _decode_timestamps(deflated: bytes) -> NDArray[np.int64]:
    """Devices that report at the same times have equal timestamps in their chunks."""
    planes = np.frombuffer(zlib.decompress(deflated), np.uint8)
    return planes.reshape(_TIMESTAMP_BYTES, -1).T.copy().view("<i8").cumsum()
