"""Notices chunks of readings that a damaged index page hides from a running node.

Pages have no checksum, so after damage to a cell count or a child pointer, SQLite skips entries
without an error. But no chunk is ever deleted, so a slot's number of index entries never falls.
"""

import json
import sqlite3
from collections.abc import Iterable

# A chunk's key in readings.log starts with this prefix and its slot.
CHUNK_PREFIX, SLOT_BYTES = b"c", 4
SLOT_KEY_BYTES = len(CHUNK_PREFIX) + SLOT_BYTES
ALL_SLOTS = range((1 << 8 * SLOT_BYTES) - 1)
# The result is one row, since each row costs a release of the GIL.
COUNT_CHUNKS = f"""SELECT json_group_object(slot_key, chunk_count) FROM (
    SELECT hex(substr(key, 1, {SLOT_KEY_BYTES})) AS slot_key, count(DISTINCT key) AS chunk_count
    FROM (VALUES {{ranges}}) CROSS JOIN entries ON key >= column1 AND key < column2
    GROUP BY slot_key)"""
COUNT_KEYS = "SELECT count(*) FROM entries WHERE key >= ? AND key < ?"
# SQLite allows 32,766 parameters in a statement.
MAX_STATEMENT_RANGES = 10_000


class ChunkCounts:
    """The highest number of chunks that each slot is known to have had."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._counts = _count_chunks(connection, [ALL_SLOTS])

    def record_keys(self, connection: sqlite3.Connection, keys: Iterable[bytes]) -> None:
        """Call this after a commit that wrote `keys`."""
        slots = {_parse_slot(key) for key in keys if key.startswith(CHUNK_PREFIX)}
        ranges = [range(slot, slot + 1) for slot in slots]
        for slot, count in _count_chunks(connection, ranges).items():
            self._counts[slot] = max(count, self._counts.get(slot, 0))

    def is_range_complete(
        self, connection: sqlite3.Connection, start: bytes, stop: bytes, row_count: int
    ) -> bool:
        """Return whether a scan with `row_count` rows in a half-open range missed no chunk."""
        if not (start.startswith(CHUNK_PREFIX) and stop.startswith(CHUNK_PREFIX)):
            return True
        slots = ALL_SLOTS[_parse_slot(start) : _parse_slot(stop) + 1]
        # These are read before the index, to which another thread may be adding chunks.
        candidates = slots if len(slots) <= len(self._counts) else list(self._counts)
        expected = {slot: self._counts.get(slot, 0) for slot in candidates if slot in slots}
        actual = _count_chunks(connection, [slots])
        # A wrong child pointer can mislead a search from one end of the range only.
        if connection.execute(COUNT_KEYS, (start, stop)).fetchall() != [(row_count,)]:
            return False
        return all(actual.get(slot, 0) >= count for slot, count in expected.items())


def _parse_slot(key: bytes) -> int:
    return int.from_bytes(key[len(CHUNK_PREFIX) : SLOT_KEY_BYTES].ljust(SLOT_BYTES, b"\0"))


def _count_chunks(connection: sqlite3.Connection, slot_ranges: list[range]) -> dict[int, int]:
    counts: dict[int, int] = {}
    for offset in range(0, len(slot_ranges), MAX_STATEMENT_RANGES):
        ranges = slot_ranges[offset : offset + MAX_STATEMENT_RANGES]
        bounds = [CHUNK_PREFIX + n.to_bytes(SLOT_BYTES) for r in ranges for n in (r.start, r.stop)]
        query = COUNT_CHUNKS.format(ranges=",".join(["(?,?)"] * len(ranges)))
        [(encoded,)] = connection.execute(query, bounds)
        counts |= {_parse_slot(bytes.fromhex(key)): n for key, n in json.loads(encoded).items()}
    return counts
