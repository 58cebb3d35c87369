"""Durable storage of posted readings."""

import asyncio
import hashlib
import struct
import time
from collections.abc import Container, Sequence
from itertools import groupby
from weakref import WeakValueDictionary

import numpy as np

from meshfl.client.schema import Reading
from meshfl.errors import StorageError
from meshfl.node.storage.store_writer import StoreWriter
from meshfl.readings.buffer import ReadingBuffer

# One row per request. The key ends in a digest, so that a repeated request rewrites its own row.
KEY_PREFIX = b"readings/v1/"
KEY_SUFFIX = struct.Struct(">IQ16s")  # Device index, earliest timestamp, digest of the value.
RECORD_TYPE = np.dtype([("timestamp", "<f8"), ("load_kw", "<f8")])


class ReadingLog:
    def __init__(self, writer: StoreWriter, buffer: ReadingBuffer) -> None:
        self.accepted_count = 0
        self._writer, self._buffer = writer, buffer
        self._device_locks: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()

    def restore_readings(self, devices: Container[int]) -> None:
        """Add the stored readings of `devices` to the buffer."""
        rows = self._writer.store.scan_prefix(KEY_PREFIX)
        stored = {
            device: np.frombuffer(b"".join(value for _, value in device_rows), RECORD_TYPE)
            for device, device_rows in groupby(rows, lambda row: _get_device(row[0]))
            if device in devices
        }
        self._buffer.load_histories(stored)
        for device, records in stored.items():
            self._buffer.add_readings(device, records["timestamp"], records["load_kw"])

    async def append_readings(self, device: int, readings: Sequence[Reading]) -> None:
        """Store all of `readings` durably and then use them, or raise and store none."""
        records = np.array(
            [
                (reading.timestamp.timestamp(), reading.load_kw)
                for reading in readings
                if reading.load_kw is not None
            ],
            RECORD_TYPE,
        )
        if not len(records):
            return
        timestamps, loads, value = records["timestamp"], records["load_kw"], records.tobytes()
        # Without the lock, two conflicting requests could both pass the check and be acknowledged.
        async with self._device_locks.setdefault(device, asyncio.Lock()):
            self._buffer.check_readings(device, timestamps, loads, time.time())
            suffix = KEY_SUFFIX.pack(device, int(timestamps.min()), hashlib.sha256(value).digest())
            if not await self._writer.submit_batch({KEY_PREFIX + suffix: value}):
                raise StorageError("the readings were not stored: the disk is full or failing")
            self._buffer.add_readings(device, timestamps, loads)
        self.accepted_count += len(records)


def _get_device(key: bytes) -> int:
    return int(KEY_SUFFIX.unpack_from(key, len(KEY_PREFIX))[0])
