"""Binds each slot of a readings store to one device identifier, for good.

A device index can pass to another identifier, when a conflicting enrollment is discarded, and an
identifier can get another index. So readings.log stores readings under a *slot*, and these rows say
whose it is:

readings/owners/<copy><first slot>    the slots that were assigned together, by identifier; padding

A device's slot is its first index, unless that slot is taken. The readings of data directory
formats 1 and 2, which are stored by index, therefore need only these rows.
"""

from collections.abc import Mapping
from itertools import count

from msgspec import msgpack

from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.readings.log import ReadingLog, RowReader
from meshfl.storage.pages import compute_padding_bytes

OWNERS_PREFIX = b"readings/owners/"
# With a single copy, one damaged page would detach all readings of its devices. The padding keeps
# the copies in different pages.
COPY_COUNT = 2


def read_slots(store: RowReader) -> dict[str, int]:
    """Return the slot of each device_id that the store has hosted."""
    slots: dict[str, int] = {}
    for _, value in store.scan_prefix(OWNERS_PREFIX):
        slots |= msgpack.decode(value, type=tuple[dict[str, int], bytes])[0]
    return slots


def _build_copies(suffix: bytes, value: bytes) -> dict[bytes, bytes]:
    return {OWNERS_PREFIX + bytes([copy]) + suffix: value for copy in range(COPY_COUNT)}


def _build_lost_copies(store: RowReader) -> dict[bytes, bytes]:
    rows = dict(store.scan_prefix(OWNERS_PREFIX))
    return {
        copy_key: value
        for key, value in rows.items()
        for copy_key in _build_copies(key[len(OWNERS_PREFIX) + 1 :], value)
        if copy_key not in rows
    }


class ReadingOwners:
    def __init__(self, store: RowReader, log: ReadingLog) -> None:
        self._log, self._slots = log, read_slots(store)
        self._owned_slots = set(self._slots.values())
        self._spare_slots = count(MAX_DEVICE_COUNT)
        self._lost_copies = _build_lost_copies(store)

    def assign_slots(
        self, devices: Mapping[int, str], *, are_indexes_reused: bool
    ) -> dict[bytes, bytes]:
        """Map the indexes of `devices` to their slots in the log. Return the rows to write.

        The rows must be durable no later than the first reading in those slots. Readings without
        an owner go to the device with their index; if `are_indexes_reused`, only in the store's
        first assignment, since later the index may be that of a discarded enrollment.
        """
        adopts_readings = not (are_indexes_reused and self._slots)
        new_slots = {}
        for index, device_id in devices.items():
            if device_id not in self._slots:
                slot = self._select_slot(index, adopts_readings)
                self._slots[device_id] = new_slots[device_id] = slot
                self._owned_slots.add(slot)
            self._log.set_slot(index, self._slots[device_id])
        rows, self._lost_copies = self._lost_copies, {}
        if new_slots:
            padding = bytes(compute_padding_bytes(len(msgpack.encode(new_slots))))
            value = msgpack.encode((new_slots, padding))
            rows |= _build_copies(min(new_slots.values()).to_bytes(4), value)
        return rows

    def _select_slot(self, index: int, adopts_readings: bool) -> int:
        if (adopts_readings and index not in self._owned_slots) or self._is_unused(index):
            return index
        return next(filter(self._is_unused, self._spare_slots))

    def _is_unused(self, slot: int) -> bool:
        return slot not in self._owned_slots and not self._log.is_slot_used(slot)
