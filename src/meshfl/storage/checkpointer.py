"""Makes each commit durable in the database file too, with one fsync after that of doublewrite.py.

SQLite needs three: its checkpoint syncs the log again and then the database, and the next commit
restarts the log and syncs the new header. So checkpoints run on a connection that never syncs, and
a read transaction defers the restart until the log is long.
"""

import os
import sqlite3
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from meshfl.storage.doublewrite import RESERVED_PAGE, get_doublewrite_path, save_pages
from meshfl.storage.pages import PAGE_BYTES
from meshfl.storage.write_ahead_log import FRAME_BYTES, LogPosition, get_log_path, read_log


class Checkpointer:
    def __init__(
        self, path: Path, connect: Callable[[], sqlite3.Connection], max_log_bytes: int
    ) -> None:
        """The caller closes the connections from `connect`, and only then this object."""
        self._path, self._max_log_bytes = path, max_log_bytes
        self._connection = connect()
        self._connection.execute("PRAGMA synchronous=OFF")
        # Its transaction starts before a checkpoint, so it reads those pages from the log.
        self.log_reader = connect()
        # While this is true, reads use `log_reader`. It changes only between two reads.
        self._is_database_unsynced = False
        self._read_lock = threading.RLock()
        # Closing any descriptor of the file would release SQLite's POSIX locks.
        self._descriptor = os.open(path, os.O_RDWR)
        # How much of the log the database file and the doublewrite file have received.
        self._synced_position: LogPosition | None = None
        self._saved_position: LogPosition | None = None
        self._unsynced_records = b""
        self._unsynced_frame_count = 0
        # SQLite then takes the log for redundant, although it holds the only durable copy.
        self.has_sync_failed = False
        self.has_checkpoint_failed = False

    def run_checkpoint(self, *, is_restart_paused: bool) -> None:
        """Make all commits durable in the database file, or raise. The log must be synced."""
        self.has_checkpoint_failed = True
        self._retry_failed_sync()
        self.allow_log_restart()
        self.log_reader.executescript("BEGIN; SELECT 1 FROM sqlite_master")
        self.reserve_pages(self._connection)
        position = self.save_pending_pages()
        with self._redirect_reads():
            [result] = self._connection.execute("PRAGMA wal_checkpoint(FULL)")
            is_busy, frame_count, self._unsynced_frame_count = result
            self._sync_database()
        if is_busy:
            raise TimeoutError("a read blocks the checkpoint")
        self._synced_position, self._unsynced_records = position, b""
        if frame_count * FRAME_BYTES >= self._max_log_bytes and not is_restart_paused:
            self.allow_log_restart()
        self.has_checkpoint_failed = False

    def prepare_checkpoint(self) -> bool:
        """Return whether SQLite may run a checkpoint of its own."""
        with suppress(sqlite3.DatabaseError, OSError):
            self.reserve_pages(self._connection)
            if not self.has_checkpoint_failed:
                self.save_pending_pages()
                return True
        return False

    def save_pending_pages(self) -> LogPosition | None:
        """Copy the next checkpoint's pages to the doublewrite file. Return the end of the log.

        A disk that refuses this copy refuses no commit, since the log has the same pages.
        """
        position = None
        with suppress(OSError):
            log = read_log(self._path, start := self._synced_position)
            frames = log.frames[: log.list_commit_ends()[-1]]
            skipped_count = start.frame_count if start and start.salt == log.salt else 0
            position = LogPosition(log.salt, skipped_count + len(frames))
            if frames and position != self._saved_position:
                pages = {frame.page_number: frame.page for frame in frames}
                records = save_pages(
                    self._path, self._descriptor, pages, self._max_log_bytes, self._unsynced_records
                )
                self._unsynced_records = records if self.has_checkpoint_failed else b""
                self._saved_position = position
        return position

    @contextmanager
    def select_reader(self, default_reader: sqlite3.Connection) -> Iterator[sqlite3.Connection]:
        """Yield a connection that reads no page which a failed fsync could discard."""
        with self._read_lock:
            yield self.log_reader if self._is_database_unsynced else default_reader

    def reserve_pages(self, connection: sqlite3.Connection) -> None:
        """Extend the database file to the size that `connection` sees, or raise.

        A checkpoint would otherwise overwrite pages, and fail to append those that took over their
        rows.
        """
        [(page_count,)] = connection.execute("PRAGMA page_count")
        offset = initial_size = os.fstat(self._descriptor).st_size
        try:
            while offset < page_count * PAGE_BYTES:
                offset += os.pwrite(self._descriptor, RESERVED_PAGE[offset % PAGE_BYTES :], offset)
        except OSError:
            os.ftruncate(self._descriptor, initial_size)
            raise

    def allow_log_restart(self) -> None:
        self.log_reader.rollback()

    def close(self) -> None:
        os.close(self._descriptor)
        with suppress(OSError):
            # SQLite deletes the log only after a complete checkpoint.
            if not (self.has_checkpoint_failed or get_log_path(self._path).exists()):
                get_doublewrite_path(self._path).unlink()

    def rewrite_unsynced_pages(self) -> None:
        """Let every connection read the checkpointed pages from the database file again."""
        if not self.has_sync_failed:
            return
        # After a failed fsync, the kernel takes the pages for clean, or drops them.
        frames = read_log(self._path).frames[: self._unsynced_frame_count]
        with open(self._descriptor, "wb", closefd=False) as file:
            for page_number, page in {frame.page_number: frame.page for frame in frames}.items():
                file.seek((page_number - 1) * PAGE_BYTES)
                file.write(page)

    def _retry_failed_sync(self) -> None:
        if self.has_sync_failed:
            with self._redirect_reads():
                self.rewrite_unsynced_pages()
                self._sync_database()

    @contextmanager
    def _redirect_reads(self) -> Iterator[None]:
        with self._read_lock:
            self._is_database_unsynced = True
        try:
            yield
        finally:
            with self._read_lock:
                self._is_database_unsynced = self.has_sync_failed

    def _sync_database(self) -> None:
        try:
            os.fdatasync(self._descriptor)
        except OSError:
            self.has_sync_failed = True
            raise
        self.has_sync_failed = False
