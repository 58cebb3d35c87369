"""The key-value store that a driver provides to its host."""

from collections.abc import Iterable, Mapping
from typing import Protocol

# Maps each key to its new value, or to None to delete it.
WriteBatch = Mapping[bytes, bytes | None]


class Store(Protocol):
    """Methods raise StorageError on failure, and never return corrupt values."""

    def read_value(self, key: bytes) -> bytes | None: ...

    def scan_prefix(self, prefix: bytes) -> Iterable[tuple[bytes, bytes]]:
        """Return the (key, value) pairs whose key starts with `prefix`, in key order."""

    def scan_range(
        self,
        start: bytes,
        stop: bytes,
        row_count: int,
        *,
        descending: bool = False,
        key_suffix: bytes = b"",
    ) -> list[tuple[bytes, bytes]]:
        """Return the first `row_count` rows of a half-open key range that have `key_suffix`."""

    def write_batch(self, batch: WriteBatch) -> None:
        """Apply `batch` atomically. It is durable when the call returns."""
