"""The simulated disk."""

from collections.abc import Mapping

from meshfl.errors import StorageError
from meshfl.protocol.store import WriteBatch


class MemoryStore:
    """Implements host.store.Store. It holds only durable data.

    A simulated node applies a batch when its fsync completes, so a power loss before that drops it.
    """

    def __init__(self, rows: Mapping[bytes, bytes] | None = None) -> None:
        self.is_full = False
        self._rows = dict(rows or {})

    def read_value(self, key: bytes) -> bytes | None:
        return self._rows.get(key)

    def scan_prefix(self, prefix: bytes) -> list[tuple[bytes, bytes]]:
        return sorted(row for row in self._rows.items() if row[0].startswith(prefix))

    def scan_range(
        self,
        start: bytes,
        stop: bytes,
        row_count: int,
        *,
        descending: bool = False,
        key_suffix: bytes = b"",
    ) -> list[tuple[bytes, bytes]]:
        rows = (r for r in self._rows.items() if start <= r[0] < stop and r[0].endswith(key_suffix))
        return sorted(rows, reverse=descending)[:row_count]

    def write_batch(self, batch: WriteBatch) -> None:
        if self.is_full:
            raise StorageError("the simulated disk is full")
        for key, value in batch.items():
            if value is None:
                self._rows.pop(key, None)
            else:
                self._rows[key] = value

    def take_snapshot(self) -> dict[bytes, bytes]:
        return self._rows.copy()
