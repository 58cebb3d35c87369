"""Notices keys that a damaged index page hides from a running node.

Pages have no checksum, so after damage to a cell count or a child pointer, SQLite skips entries
without an error. The key space is therefore divided into small buckets, whose numbers of keys are
kept in memory. Reads and writes count the buckets that they touch again.
"""

import json
import sqlite3
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from meshfl.protocol.store import WriteBatch

# Sorts after the remainder of any key of up to 1,024 bytes.
KEY_SUFFIX_BOUND = b"\xff" * 1025
# A bucket is split at twice this size.
BUCKET_KEY_COUNT = 64
# SQLite allows 32,766 parameters in a statement.
MAX_STATEMENT_BUCKETS = 10_000
# The result is one row, since each row costs a release of the GIL. The unary plus keeps SQLite from
# relying on the order and the uniqueness of the index.
COUNT_KEYS = """SELECT json_group_array(json((
    SELECT json_array(count(DISTINCT +key), count(DISTINCT +key) FILTER (
        WHERE key >= ? AND key < ? AND substr(key, -?, ?) = ?))
    FROM entries WHERE key >= column1 AND key < column2 AND +key >= column1
))) FROM (VALUES {ranges})"""
SELECT_NEXT_BOUND = f"""SELECT key FROM entries WHERE key >= :start AND key < :stop
    AND +key > :start ORDER BY key LIMIT 1 OFFSET {BUCKET_KEY_COUNT}"""


@dataclass(frozen=True, eq=False)
class KeyCounts:
    """Immutable, so that one thread can use it while another builds its successor."""

    # Bucket i has at least min_counts[i] keys from bounds[i] up to, but excluding, bounds[i + 1].
    bounds: Sequence[bytes] = (b"", KEY_SUFFIX_BOUND)
    min_counts: Sequence[int] = (0,)

    def is_range_complete(
        self, connection: sqlite3.Connection, start: bytes, stop: bytes, suffix: bytes, count: int
    ) -> bool:
        """Return whether the half-open range has exactly `count` keys that end with `suffix`."""
        stop_bucket = bisect_left(self.bounds, stop, hi=len(self.min_counts))
        buckets = range(self._find_bucket(start), stop_bucket)
        counts = self._count_keys(connection, buckets, (start, stop, suffix))
        return sum(match_count for _, match_count in counts.values()) == count and all(
            key_count >= self.min_counts[bucket] for bucket, (key_count, _) in counts.items()
        )

    def prepare_batch(
        self, connection: sqlite3.Connection, batch: WriteBatch
    ) -> "KeyCounts | None":
        """Return counts that hold before and after `batch`, or None if its buckets lack keys."""
        deletions = Counter(self._find_bucket(key) for key in batch if batch[key] is None)
        min_counts = list(self.min_counts)
        for bucket, (count, _) in self._count_keys(connection, self._list_buckets(batch)).items():
            if count < min_counts[bucket]:
                return None
            min_counts[bucket] = min(min_counts[bucket], count - deletions[bucket])
        return KeyCounts(self.bounds, min_counts)

    def record_keys(self, connection: sqlite3.Connection, keys: Iterable[bytes]) -> "KeyCounts":
        """Return the exact counts after a commit that wrote or deleted `keys`."""
        bounds, min_counts = list(self.bounds), list(self.min_counts)
        counts = self._count_keys(connection, self._list_buckets(keys))
        for bucket, (count, _) in reversed(counts.items()):
            min_counts[bucket] = count = max(count, min_counts[bucket])
            if count >= 2 * BUCKET_KEY_COUNT:
                parts = split_range(connection, bounds[bucket], bounds[bucket + 1])
                if sum(parts.min_counts) == count:
                    bounds[bucket : bucket + 2] = parts.bounds
                    min_counts[bucket : bucket + 1] = parts.min_counts
            elif bucket and not count:
                del bounds[bucket], min_counts[bucket]
        return KeyCounts(bounds, min_counts)

    def _find_bucket(self, key: bytes) -> int:
        return bisect_right(self.bounds, key, hi=len(self.min_counts)) - 1

    def _list_buckets(self, keys: Iterable[bytes]) -> list[int]:
        return sorted(set(map(self._find_bucket, keys)))

    def _count_keys(
        self,
        connection: sqlite3.Connection,
        buckets: Sequence[int],
        selection: tuple[bytes, bytes, bytes] = (b"", b"", b""),
    ) -> dict[int, list[int]]:
        """Return, by bucket, its number of keys, and of those that match `selection`."""
        start, stop, suffix = selection
        parameters, counts = (start, stop, len(suffix), len(suffix), suffix), []
        for offset in range(0, len(buckets), MAX_STATEMENT_BUCKETS):
            part = buckets[offset : offset + MAX_STATEMENT_BUCKETS]
            bounds = (bound for bucket in part for bound in self.bounds[bucket : bucket + 2])
            query = COUNT_KEYS.format(ranges=",".join(["(?,?)"] * len(part)))
            [(encoded,)] = connection.execute(query, [*parameters, *bounds])
            counts += json.loads(encoded)
        return dict(zip(buckets, counts, strict=True))


def split_range(
    connection: sqlite3.Connection, start: bytes = b"", stop: bytes = KEY_SUFFIX_BOUND
) -> KeyCounts:
    """Divide a half-open range of keys into buckets, and count them."""
    bounds = [start]
    while rows := list(connection.execute(SELECT_NEXT_BOUND, {"start": bounds[-1], "stop": stop})):
        bounds += rows[0]
    bounds.append(stop)
    counts = KeyCounts(bounds)._count_keys(connection, range(len(bounds) - 1))
    return KeyCounts(bounds, [count for count, _ in counts.values()])
