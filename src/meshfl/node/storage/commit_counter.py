"""Detects acknowledged commits that are missing from a store.

A write-ahead log that was damaged, truncated or deleted leaves a valid, older database. So each
commit stores its number in a row, and afterwards in a file beside the database. That file may lag
the row, and exceeds it only if commits were lost.
"""

import os
import struct
import zlib
from contextlib import suppress
from io import BytesIO
from pathlib import Path

from meshfl.node.files import PRIVATE_FILE_MODE, copy_owner, sync_directory, sync_path
from meshfl.node.storage.pages import PageImage

COMMIT_COUNT_KEY = b"node/commit-count"
# The count, and the CRC-32 of its bytes.
_FILE_FORMAT = struct.Struct(">8sI")


def get_counter_path(database_path: Path) -> Path:
    return database_path.with_name(f"{database_path.name}-commits")


def read_counter_file(database_path: Path) -> int:
    """Return 0 if the file is absent or damaged."""
    with suppress(FileNotFoundError, struct.error):
        count, checksum = _FILE_FORMAT.unpack_from(get_counter_path(database_path).read_bytes())
        if checksum == zlib.crc32(count):
            return int.from_bytes(count)
    return 0


def find_commit_count(page: bytes) -> int:
    """Return the value of COMMIT_COUNT_KEY, or 0 if `page` does not hold that row."""
    rows = PageImage(BytesIO(), {}).iterate_rows(page) if COMMIT_COUNT_KEY in page else ()
    return next((int.from_bytes(row.value) for row in rows if row.key == COMMIT_COUNT_KEY), 0)


class CommitCounter:
    def __init__(self, database_path: Path, stored_row: bytes | None) -> None:
        """`stored_row` is the value of COMMIT_COUNT_KEY in the database."""
        self._database_path, self._path = database_path, get_counter_path(database_path)
        self._descriptor: int | None = None
        stored_count = int.from_bytes(stored_row or b"")
        self.commit_count = max(read_counter_file(database_path), stored_count)
        self.lost_commit_count = self.commit_count - stored_count

    def build_next_row(self) -> dict[bytes, bytes]:
        return {COMMIT_COUNT_KEY: (self.commit_count + 1).to_bytes(8)}

    def record_commit(self, *, sync_file: bool) -> None:
        """Call this after a commit with `build_next_row()` is durable. It never fails."""
        self.commit_count += 1
        count = self.commit_count.to_bytes(8)
        with suppress(OSError):
            if self._descriptor is None:
                self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, PRIVATE_FILE_MODE)
                copy_owner(self._database_path, self._path)
            os.pwrite(self._descriptor, _FILE_FORMAT.pack(count, zlib.crc32(count)), 0)
            if sync_file:
                sync_path(self._path)
                sync_directory(self._path.parent)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
