"""Converts the posted readings of data directory format 1 to chunks.

Format 1 has one row per request. Each transaction writes some chunks and deletes the rows that they
replace, so after a crash every reading is in exactly one of the two forms, and the next start
continues.
"""

import logging

import numpy as np

from meshfl.readings.log import READING_TYPE, ReadingLog, split_entries
from meshfl.readings.posted import build_entries
from meshfl.storage.store import KEY_SUFFIX_BOUND, SqliteStore

# Followed by the device index, the row's earliest timestamp and a digest.
OLD_KEY_PREFIX = b"readings/v1/"
OLD_DEVICE_FIELD = slice(len(OLD_KEY_PREFIX), len(OLD_KEY_PREFIX) + 4)
OLD_RECORD_TYPE = np.dtype([("timestamp", "<f8"), ("load_kw", "<f8")])
# Bounds the memory of a transaction to about 10 MB if every row holds one reading.
READINGS_PER_TRANSACTION = 16_384
# A row holds up to 2.5 MB.
ROWS_PER_SCAN = 32

logger = logging.getLogger(__name__)


def migrate_readings(store: SqliteStore) -> None:
    if rows := _read_old_rows(store):
        logger.info("converting the posted readings in %s", store.path)
        log = ReadingLog(store)
        while rows:
            store.write_batch(dict.fromkeys(rows) | _convert_rows(rows, log))
            rows = _read_old_rows(store)
    store.reclaim_space()


def _read_old_rows(store: SqliteStore) -> dict[bytes, bytes]:
    """Return the rows with the highest keys, in descending order."""
    rows: dict[bytes, bytes] = {}
    stop_key, byte_count = OLD_KEY_PREFIX + KEY_SUFFIX_BOUND, 0
    while byte_count < READINGS_PER_TRANSACTION * OLD_RECORD_TYPE.itemsize and (
        page := store.scan_backward(OLD_KEY_PREFIX, stop_key, ROWS_PER_SCAN)
    ):
        rows.update(page)
        stop_key, byte_count = page[-1][0], byte_count + sum(len(value) for _, value in page)
    return rows


def _convert_rows(rows: dict[bytes, bytes], log: ReadingLog) -> dict[bytes, bytes]:
    """In format 1 a timestamp has the load in the row with the lowest key, which is merged last."""
    records = np.frombuffer(b"".join(rows.values()), OLD_RECORD_TYPE)
    devices = np.repeat(
        [int.from_bytes(key[OLD_DEVICE_FIELD]) for key in rows],
        [len(value) // OLD_RECORD_TYPE.itemsize for value in rows.values()],
    )
    chunk_rows: dict[bytes, bytes] = {}
    entries = build_entries(devices, records["timestamp"], records["load_kw"])
    for device, device_records in split_entries(entries):
        chunk_rows |= log.build_chunk_rows(device, np.frombuffer(device_records, READING_TYPE))
    return chunk_rows
