"""Detects acknowledged commits that are missing from a store.

A write-ahead log that was damaged, truncated or deleted leaves a valid, older database. So each
commit stores its number in a row, and afterwards in a file beside the database. That file lags
the row only until the commit is acknowledged, and exceeds it only if commits were lost.
"""

import os
import struct
import zlib
from contextlib import suppress
from io import BytesIO
from pathlib import Path

from meshfl.protocol.store import WriteBatch
from meshfl.storage.files import (
    PRIVATE_FILE_MODE,
    copy_owner,
    read_file_size,
    sync_directory,
    write_file,
)
from meshfl.storage.logged_rows import (
    DELETED_CHECKSUM,
    LoggedRows,
    compute_key_digest,
    decode_logged_rows,
    encode_logged_rows,
)
from meshfl.storage.pages import PageImage, compute_checksum
from meshfl.storage.write_ahead_log import get_log_path

COMMIT_COUNT_KEY = b"node/commit-count"
# The count, and the CRC-32 of its bytes. The list of logged_rows.py can follow.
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


def read_logged_rows(database_path: Path, min_commit_count: int) -> LoggedRows:
    """Return no rows if the file precedes commit `min_commit_count`, which may have changed any."""
    if not (file_count := read_counter_file(database_path)) or file_count < min_commit_count:
        return {}
    content = get_counter_path(database_path).read_bytes()
    return decode_logged_rows(content[_FILE_FORMAT.size :], file_count)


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
        file_count = read_counter_file(database_path)
        self.commit_count = max(file_count, stored_count)
        self.lost_commit_count = self.commit_count - stored_count
        # Then any number of commits may be lost. Without a file, the database is a plain copy.
        self.is_file_damaged = not file_count and self._path.exists()
        self.logged_rows: LoggedRows = {}
        # A command that counts no commits outdates the file's list, but it leaves no log.
        if read_file_size(get_log_path(database_path)) and not self.lost_commit_count:
            self.logged_rows = read_logged_rows(database_path, stored_count)

    def build_next_row(self) -> dict[bytes, bytes]:
        return {COMMIT_COUNT_KEY: (self.commit_count + 1).to_bytes(8)}

    def record_commit(self, *, sync_file: bool, logged_batch: WriteBatch | None = None) -> None:
        """Call this after a commit with `build_next_row()` is durable. It never fails.

        A store whose commits stay only in its log passes each one as `logged_batch`.
        """
        self.commit_count += 1
        count = self.commit_count.to_bytes(8)
        content = _FILE_FORMAT.pack(count, zlib.crc32(count))
        if logged_batch is not None:
            for key, value in logged_batch.items():
                checksum = DELETED_CHECKSUM if value is None else compute_checksum(key, value)
                self.logged_rows[compute_key_digest(key)] = checksum
            content += encode_logged_rows(self.logged_rows, self.commit_count)
        with suppress(OSError):
            if self._descriptor is None:
                if not self._path.exists():
                    # An empty file, as after a crash or on a full disk, would count as damaged.
                    write_file(self._path, content, PRIVATE_FILE_MODE)
                    copy_owner(self._database_path, self._path)
                    sync_directory(self._path.parent)
                    return
                self._descriptor = os.open(self._path, os.O_WRONLY)
            os.pwrite(self._descriptor, content, 0)
            if sync_file:
                os.fdatasync(self._descriptor)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
