"""A durable key-value store with checksummed rows in one SQLite file."""

import logging
import os
import sqlite3
import sys
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import lru_cache
from itertools import chain, islice
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Self

from meshfl.errors import CorruptStoreError, StorageError
from meshfl.protocol.store import WriteBatch
from meshfl.storage.checkpointer import Checkpointer
from meshfl.storage.commit_counter import COMMIT_COUNT_KEY, CommitCounter, find_commit_count
from meshfl.storage.files import (
    PRIVATE_FILE_MODE,
    copy_owner,
    read_file_size,
    sync_directory,
    sync_path,
)
from meshfl.storage.key_counts import KEY_SUFFIX_BOUND as KEY_SUFFIX_BOUND
from meshfl.storage.key_counts import KeyCounts, split_range
from meshfl.storage.logged_rows import MAX_LOGGED_ROW_COUNT
from meshfl.storage.pages import compute_checksum, is_row_intact
from meshfl.storage.statements import (
    ARE_NEIGHBORS_INTACT,
    SCAN_ASCENDING,
    SCAN_DESCENDING,
    SCHEMA,
    SCRUB_ROWS,
    SELECT_ROWS,
    SELECT_SCHEMA,
)
from meshfl.storage.write_ahead_log import (
    FRAME_BYTES,
    LOG_HEADER_BYTES,
    get_log_path,
    is_database_empty,
    read_log,
)

# One step of a scrub ends at either limit.
SCRUB_ROW_COUNT, SCRUB_BYTES = 256, 1 << 20
# A commit can become visible between a read and its verification, but only once.
MAX_READ_ATTEMPT_COUNT = 3
# SQLite allows 32,766 parameters in a statement.
MAX_STATEMENT_ROWS = 10_000
# SQLite's default for wal_autocheckpoint.
DEFAULT_CHECKPOINT_PAGE_COUNT = 1000
# After these, the log does not hold the whole commit.
INCOMPLETE_WRITE_CODES = {sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE}
# Result codes that are no evidence against the file's content.
ENVIRONMENT_ERROR_CODES = {
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_PROTOCOL,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_TOOBIG,
}

logger = logging.getLogger(__name__)


class UnavailableStoreError(StorageError):
    """The disk is full or failing, or the store is locked or not writable."""


class UncertainWriteError(UnavailableStoreError):
    """A write failed, and so did its removal from the disk: it can reappear after a restart."""


class SqliteStore:
    """Implements host.store.Store. One thread may write while another reads.

    Reads have their own connection, so they never wait for an fsync. Opening needs no free
    space: a new store that cannot be initialized reads as empty, and each write tries again.
    """

    def __init__(self, path: Path, *, sync_writes: bool = True) -> None:
        """Without `sync_writes`, the caller must sync the file after closing the store."""
        self.path = path
        self._connections: list[sqlite3.Connection] = []
        self._has_schema = False
        # While this is true, the log is only appended to, so that the files can be copied.
        self.is_log_restart_paused = False
        self._checkpointer: Checkpointer | None = None
        self._key_counts: KeyCounts | None = None
        self._applied_page_count = DEFAULT_CHECKPOINT_PAGE_COUNT
        self._deferred_rows: dict[bytes, bytes | None] = {}
        self._commit_counter: CommitCounter | None = None
        # After a crash, the log can hold a commit that is readable but was never synced.
        with suppress(FileNotFoundError):
            sync_path(get_log_path(path))
        if is_database_empty(path) and read_file_size(get_log_path(path)):
            raise CorruptStoreError(f"{path} is empty or missing, but has a write-ahead log")
        # SQLite would let all users read it. The log gets the mode of the database.
        with suppress(OSError):
            path.touch(PRIVATE_FILE_MODE, exist_ok=False)
            copy_owner(path.parent, path)
        try:
            with self._translate_errors():
                self._writer = self._connect()
                level = "FULL" if sync_writes else "OFF"
                self._writer.execute(f"PRAGMA synchronous={level}")
                # Deleted rows are overwritten, so that no salvage can take them for current ones.
                self._writer.execute("PRAGMA secure_delete=ON").fetchall()
                # This read must succeed, or a store with content could be taken for empty.
                self._has_schema = self._find_schema()
                with suppress(UnavailableStoreError):
                    self._initialize_file()
                if sync_writes:
                    sync_directory(path.parent)
                self._default_reader = self._connect()
        except StorageError:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._commit_counter:
            self._commit_counter.close()
        checkpointer, self._checkpointer = self._checkpointer, None
        if checkpointer and not checkpointer.prepare_checkpoint():
            logger.warning(
                "cannot checkpoint %s; keep %s, which holds the only copy of the last commits",
                *(self.path, get_log_path(self.path).name),
            )
            # The last connection to close deletes the log, unless it is read-only.
            with suppress(sqlite3.DatabaseError):
                self._connect("ro").execute(SELECT_SCHEMA).fetchall()
                self._connections.reverse()
        while self._connections:
            self._connections.pop().close()
        if checkpointer:
            checkpointer.close()

    def read_value(self, key: bytes) -> bytes | None:
        # A search can miss a key in a damaged index, which a scan notices.
        rows = list(self._select_rows("WHERE key = ?", key))
        return dict(rows or self.scan_range(key, key + b"\0", 1)).get(key)

    def scan_prefix(self, prefix: bytes) -> list[tuple[bytes, bytes]]:
        return self.scan_range(prefix, prefix + KEY_SUFFIX_BOUND, sys.maxsize)

    def scan_range(
        self,
        start: bytes,
        stop: bytes,
        row_count: int,
        *,
        descending: bool = False,
        key_suffix: bytes = b"",
    ) -> list[tuple[bytes, bytes]]:
        if not self._has_schema:
            return []
        self._verify_neighbors(stop if descending else start)
        query = SCAN_DESCENDING if descending else SCAN_ASCENDING
        attempt_count = 0
        while attempt_count < MAX_READ_ATTEMPT_COUNT:
            counts = self._key_counts
            rows = self._run_scan(query, start, stop, row_count, key_suffix)
            if not counts or not row_count:
                return rows
            bounds = start, stop
            if len(rows) == row_count:
                bounds = (rows[-1][0], stop) if descending else (start, rows[-1][0] + b"\0")
            with self._select_reader() as reader:
                if counts.is_range_complete(reader, *bounds, key_suffix, len(rows)):
                    return rows
            attempt_count = attempt_count + 1 if counts is self._key_counts else 0
        raise CorruptStoreError(f"{self.path} has an index that lacks entries")

    def scan_backward(self, start: bytes, stop: bytes, row_count: int) -> list[tuple[bytes, bytes]]:
        """Implements readings.log.RowReader."""
        return self.scan_range(start, stop, row_count, descending=True)

    def write_batch(self, batch: WriteBatch) -> None:
        if not self._has_schema:
            self._initialize_file()
        self._retry_failed_checkpoint()
        batch = {**self._deferred_rows, **batch}
        with translate_os_errors(self.path), self._translate_errors():
            previous_rows = self._read_previous_rows(batch) if self._checkpointer else {}
            try:
                self._commit_batch(batch)
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode not in INCOMPLETE_WRITE_CODES:
                    self._remove_failed_commit()
                elif self._checkpointer and self._checkpointer.log_reader.in_transaction:
                    # A log that cannot grow may have space for the commit after a restart.
                    self._checkpointer.allow_log_restart()
                    return self.write_batch(batch)
                raise
        if self._checkpointer:
            self._record_commit(sync_file=False)
        else:
            self._record_logged_commit(batch)
        try:
            self._run_checkpoint()
        except StorageError as error:
            self._revert_commit(previous_rows, error)
            raise
        self._deferred_rows.clear()
        if self._key_counts:
            # The commit is durable, so it must not be reported as failed.
            with suppress(sqlite3.DatabaseError):
                self._key_counts = self._key_counts.record_keys(
                    self._writer, [*batch, COMMIT_COUNT_KEY]
                )

    def start_counting_keys(self) -> None:
        """Let reads and writes raise CorruptStoreError if the index loses keys from now on."""
        with self._select_reader() as reader:
            self._key_counts = split_range(reader) if self._has_schema else KeyCounts()

    def start_counting_commits(self) -> int:
        """Return how many counted commits the store has lost. Counting adds a page to a commit."""
        self._commit_counter = CommitCounter(self.path, self.read_value(COMMIT_COUNT_KEY))
        return self._commit_counter.lost_commit_count

    @property
    def is_counter_damaged(self) -> bool:
        """Whether `start_counting_commits` was unable to notice lost commits."""
        return self._commit_counter is not None and self._commit_counter.is_file_damaged

    def write_or_defer_batch(self, batch: WriteBatch) -> None:
        """If the disk refuses `batch`, make it part of the next successful write."""
        self._deferred_rows.update(batch)
        with suppress(UnavailableStoreError):
            self.write_batch({})

    def checkpoint_each_commit(self, max_log_bytes: int) -> None:
        """Let a write return only once it is in the database file, so that its log is expendable.

        A write that this file refuses is reverted. A log that has reached `max_log_bytes` is
        restarted, and truncated to that size.
        """
        with translate_os_errors(self.path), self._translate_errors():
            self._checkpointer = Checkpointer(self.path, self._connect, max_log_bytes)
            self._writer.execute(f"PRAGMA journal_size_limit={max_log_bytes}").fetchall()

    def reclaim_space(self) -> None:
        """Shrink the file atomically if most of it is free, unless the disk is too full."""
        with suppress(UnavailableStoreError), self._translate_errors():
            query = "SELECT * FROM pragma_freelist_count, pragma_page_count"
            [(free_page_count, page_count)] = self._writer.execute(query)
            if 2 * free_page_count > page_count:
                self._retry_failed_checkpoint()
                if self._checkpointer:
                    self._checkpointer.allow_log_restart()
                self._writer.executescript("VACUUM")
                if not self._checkpointer or self._checkpointer.prepare_checkpoint():
                    self._writer.executescript("PRAGMA wal_checkpoint(TRUNCATE)")

    def verify_content(self) -> None:
        """Raise CorruptStoreError unless the schema, all pages and all checksums are intact."""
        if not self._has_schema:
            return
        expected_schema = list(_connect_empty_store(threading.get_ident()).execute(SELECT_SCHEMA))
        with self._select_reader() as reader:
            schema = reader.execute(SELECT_SCHEMA).fetchall()
            is_intact = schema == expected_schema and self._run_integrity_check()
        if not is_intact:
            raise CorruptStoreError(f"{self.path} failed the integrity check")
        for _ in self._select_rows(""):
            pass

    def scrub_rows(self, after_row_id: int) -> int:
        """Verify the next few rows and their index entries. Return the last one's ID, or 0."""
        if not self._has_schema:
            return 0
        parameters, row_id, byte_count = (after_row_id, SCRUB_ROW_COUNT), 0, 0
        with (
            suppress(UnavailableStoreError),
            self._select_reader() as reader,
            closing(reader.execute(SCRUB_ROWS, parameters)) as cursor,
        ):
            for row_id, indexed_row_id, key, checksum, value in cursor:
                self._check_row(key, checksum, value)
                self._check_index(row_id == indexed_row_id)
                if (byte_count := byte_count + len(value)) >= SCRUB_BYTES:
                    break
        return row_id

    @contextmanager
    def _select_reader(self) -> Iterator[sqlite3.Connection]:
        with self._translate_errors():
            if self._checkpointer:
                with self._checkpointer.select_reader(self._default_reader) as reader:
                    yield reader
            else:
                yield self._default_reader

    def _run_scan(
        self, query: str, start: bytes, stop: bytes, row_count: int, key_suffix: bytes
    ) -> list[tuple[bytes, bytes]]:
        rows = []
        parameters = {"start": start, "stop": stop, "suffix": key_suffix, "row_count": row_count}
        with self._select_reader() as reader, closing(reader.execute(query, parameters)) as cursor:
            for is_entry_intact, key, checksum, value in cursor:
                self._check_index(is_entry_intact and isinstance(key, bytes))
                if not start <= key < stop:
                    break
                self._check_row(key, checksum, value)
                rows.append((key, value))
        return rows

    def _run_integrity_check(self) -> bool:
        self._writer.execute("BEGIN")
        try:
            # SQLite 3.40 skips the list of free pages if the schema's newest table is a view.
            with suppress(UnavailableStoreError), self._translate_errors():
                self._writer.execute("CREATE TABLE uncommitted (value)")
            return self._writer.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]
        finally:
            self._writer.rollback()

    def _commit_batch(self, batch: WriteBatch) -> None:
        if self._commit_counter:
            batch = {**batch, **self._commit_counter.build_next_row()}
        if self._key_counts:
            if (counts := self._key_counts.prepare_batch(self._writer, batch)) is None:
                raise CorruptStoreError(f"{self.path} has an index that lacks entries")
            self._key_counts = counts
        is_automatic = not (self.is_log_restart_paused or self._checkpointer)
        page_count = DEFAULT_CHECKPOINT_PAGE_COUNT if is_automatic else 0
        with self._writer:
            if page_count != self._applied_page_count:
                self._writer.execute(f"PRAGMA wal_autocheckpoint={page_count}").fetchall()
                self._applied_page_count = page_count
            if self._checkpointer or len(batch) > MAX_STATEMENT_ROWS:
                self._writer.executescript("BEGIN")
            _insert_rows(self._writer, batch)
            if self._checkpointer:
                self._checkpointer.reserve_pages(self._writer)

    def _record_commit(self, *, sync_file: bool) -> None:
        if self._commit_counter:
            self._commit_counter.record_commit(sync_file=sync_file)

    def _record_logged_commit(self, batch: WriteBatch) -> None:
        if not (counter := self._commit_counter):
            return
        counter.record_commit(sync_file=True, logged_batch=batch)
        if len(counter.logged_rows) > MAX_LOGGED_ROW_COUNT and not self.is_log_restart_paused:
            # The commit is durable. SQLite also ignores an error of its automatic checkpoint.
            with suppress(sqlite3.DatabaseError):
                [(is_busy, frame_count, copied_count)] = self._writer.execute(
                    "PRAGMA wal_checkpoint(PASSIVE)"
                )
                if not is_busy and copied_count == frame_count:
                    counter.logged_rows.clear()

    def _read_previous_rows(self, batch: WriteBatch) -> WriteBatch:
        """Return the batch that reverts `batch`."""
        rows: dict[bytes, bytes | None] = dict.fromkeys(batch)
        keys = iter(batch)
        while chunk := list(islice(keys, MAX_STATEMENT_ROWS)):
            query = f"{SELECT_ROWS} WHERE key IN ({','.join('?' * len(chunk))})"
            for key, checksum, value in self._writer.execute(query, chunk).fetchall():
                self._check_row(key, checksum, value)
                rows[key] = value
        return rows

    def _revert_commit(self, previous_rows: WriteBatch, cause: StorageError) -> None:
        try:
            if self._checkpointer:
                self._checkpointer.rewrite_unsynced_pages()
            self._commit_batch(previous_rows)
        except (sqlite3.DatabaseError, OSError, CorruptStoreError):
            raise UncertainWriteError(str(cause)) from None
        self._record_commit(sync_file=True)
        if self._checkpointer:
            self._checkpointer.save_pending_pages()

    def _remove_failed_commit(self) -> None:
        """SQLite leaves a commit whose fsync failed in the log, and would use it after a crash."""
        if self._commit_counter is None:
            return
        try:
            log = read_log(self.path)
            start, stop = [0, *log.list_commit_ends()][-2:]
            counts = (find_commit_count(frame.page) for frame in log.frames[start:stop])
            if max(counts, default=0) > self._commit_counter.commit_count:
                os.truncate(get_log_path(self.path), LOG_HEADER_BYTES + start * FRAME_BYTES)
                sync_path(get_log_path(self.path))
        except OSError as error:
            raise UncertainWriteError(f"cannot use {self.path}: {error.strerror}") from None

    def _retry_failed_checkpoint(self) -> None:
        """Until this succeeds, a write could restart a log that is needed, or only lengthen it."""
        if self._checkpointer and self._checkpointer.has_checkpoint_failed:
            self._run_checkpoint()

    def _run_checkpoint(self) -> None:
        if self._checkpointer:
            with translate_os_errors(self.path), self._translate_errors():
                self._checkpointer.run_checkpoint(is_restart_paused=self.is_log_restart_paused)

    def _verify_neighbors(self, key: bytes) -> None:
        """A search for `key` is right if the two index entries between which it ends are."""
        with self._select_reader() as reader:
            [(are_intact,)] = reader.execute(ARE_NEIGHBORS_INTACT, {"key": key})
        self._check_index(are_intact)

    def _check_index(self, is_intact: bool) -> None:
        if not is_intact:
            raise CorruptStoreError(f"{self.path} has an index entry that differs from its row")

    def _check_row(self, key: object, checksum: object, value: object) -> None:
        if not is_row_intact(key, checksum, value):
            raise CorruptStoreError(f"{self.path} has a row with a wrong checksum")

    def _find_schema(self) -> bool:
        return bool(self._writer.execute("SELECT 1 FROM sqlite_master").fetchall())

    def _initialize_file(self) -> None:
        with self._translate_errors(), self._writer:
            self._writer.executescript("PRAGMA journal_mode=WAL")
            if not self._find_schema():
                self._writer.executescript(SCHEMA)
        self._has_schema = True

    def _connect(self, mode: str = "rwc") -> sqlite3.Connection:
        # This VFS admits one process, and keeps the log's index in memory. The default one needs
        # disk space for the index before it can read.
        uri = f"{self.path.absolute().as_uri()}?vfs=unix-excl&mode={mode}"
        connection = sqlite3.connect(
            uri, uri=True, isolation_level=None, check_same_thread=False, cached_statements=32
        )
        self._connections.append(connection)
        return connection

    def _select_rows(self, clause: str, *parameters: bytes | int) -> Iterator[tuple[bytes, bytes]]:
        if not self._has_schema:
            return
        with self._select_reader() as reader:
            for key, checksum, value in reader.execute(f"{SELECT_ROWS} {clause}", parameters):
                self._check_row(key, checksum, value)
                yield key, value

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in ENVIRONMENT_ERROR_CODES:
                raise UnavailableStoreError(f"cannot use {self.path}: {error}") from None
            # The message of the error can quote the content of a row.
            error_name = getattr(error, "sqlite_errorname", type(error).__name__)
            raise CorruptStoreError(f"{self.path} is corrupt ({error_name})") from None


@contextmanager
def translate_os_errors(path: Path) -> Iterator[None]:
    """Raise UnavailableStoreError instead of OSError. `path` is named if the error has no file."""
    try:
        yield
    except OSError as error:
        message = f"cannot use {error.filename or path}: {error.strerror or error}"
        raise UnavailableStoreError(message) from None


def encode_store(batch: WriteBatch) -> bytes:
    """Return the file of a new store that holds `batch`, if possible without a disk operation."""
    connection = _connect_empty_store(threading.get_ident())
    if hasattr(connection, "serialize"):
        connection.execute("BEGIN")
        try:
            _insert_rows(connection, batch)
            content = connection.serialize()
        finally:
            connection.rollback()
    else:
        # Python lacks that method with a SQLite before 3.36.
        with NamedTemporaryFile() as file, closing(sqlite3.connect(file.name)) as connection:
            connection.executescript(f"PRAGMA synchronous = OFF; {SCHEMA}")
            _insert_rows(connection, batch)
            connection.commit()
            content = file.read()
    # Bytes 18 and 19 of the header select write-ahead logging, which no in-memory database has.
    return content[:18] + b"\x02\x02" + content[20:]


@lru_cache(maxsize=1)
def _connect_empty_store(thread_id: int) -> sqlite3.Connection:
    """Creating the schema takes three times as long as encoding a new node's store."""
    connection = sqlite3.connect(":memory:", isolation_level=None)
    connection.executescript(SCHEMA)
    return connection


def _insert_rows(connection: sqlite3.Connection, batch: WriteBatch) -> None:
    rows = ((key, compute_checksum(key, value or b""), value) for key, value in batch.items())
    while chunk := list(islice(rows, MAX_STATEMENT_ROWS)):
        placeholders = ",".join(["(?,?,?)"] * len(chunk))
        connection.execute(
            f"INSERT INTO changes VALUES {placeholders}", list(chain.from_iterable(chunk))
        )
