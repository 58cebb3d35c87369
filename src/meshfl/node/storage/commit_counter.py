"""Detects acknowledged commits that are missing from a store.

A write-ahead log that was truncated between two frames, emptied or deleted leaves a valid, older
database. So each commit stores its number in a row, and afterwards in a file beside the database.
That file is never synced: it may lag the row, and exceeds it only if commits were lost.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

from meshfl.node.files import PRIVATE_FILE_MODE

COMMIT_COUNT_KEY = b"node/commit-count"
# The count, and the CRC-32 of its bytes.
_FILE_FORMAT = struct.Struct(">8sI")


class CommitCounter:
    def __init__(self, database_path: Path, stored_row: bytes | None) -> None:
        """`stored_row` is the value of COMMIT_COUNT_KEY in the database."""
        self._path = database_path.with_name(f"{database_path.name}-commits")
        self._commit_count = int.from_bytes(stored_row or b"")
        self._descriptor: int | None = None
        self.lost_commit_count = max(self._read_file() - self._commit_count, 0)

    def build_next_row(self) -> dict[bytes, bytes]:
        return {COMMIT_COUNT_KEY: (self._commit_count + 1).to_bytes(8)}

    def record_commit(self) -> None:
        """Call this after a commit with `build_next_row()` is durable. It never fails."""
        self._commit_count += 1
        count = self._commit_count.to_bytes(8)
        with suppress(OSError):
            if self._descriptor is None:
                self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, PRIVATE_FILE_MODE)
            os.pwrite(self._descriptor, _FILE_FORMAT.pack(count, zlib.crc32(count)), 0)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _read_file(self) -> int:
        """Return 0 if the file is absent or damaged."""
        with suppress(OSError, struct.error):
            count, checksum = _FILE_FORMAT.unpack_from(self._path.read_bytes())
            if checksum == zlib.crc32(count):
                return int.from_bytes(count)
        return 0
