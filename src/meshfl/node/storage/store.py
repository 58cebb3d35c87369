"""A durable key-value store with checksummed rows in one SQLite file."""

import sqlite3
import sys
import threading
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from itertools import chain, islice
from pathlib import Path
from typing import Self

from meshfl.errors import CorruptStoreError, StorageError
from meshfl.host.store import WriteBatch
from meshfl.node.files import read_file_size, sync_directory, sync_path
from meshfl.node.storage.commit_counter import COMMIT_COUNT_KEY, CommitCounter
from meshfl.node.storage.write_ahead_log import (
    PAGE_BYTES,
    find_log_damage,
    get_log_path,
    is_database_empty,
)

# Inserting into the view `changes` writes or deletes rows, so that a batch is one statement.
# Every call into SQLite releases the GIL, and regaining it from the event loop takes a while.
SCHEMA = """
BEGIN;
CREATE TABLE entries (key BLOB NOT NULL UNIQUE, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE VIEW changes AS SELECT key, checksum, value FROM entries;
CREATE TRIGGER apply_change INSTEAD OF INSERT ON changes BEGIN
    DELETE FROM entries WHERE NEW.value IS NULL AND key = NEW.key;
    INSERT INTO entries SELECT NEW.key, NEW.checksum, NEW.value WHERE NEW.value IS NOT NULL
        ON CONFLICT (key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value;
END;
COMMIT;
"""
SELECT_ROWS = "SELECT key, checksum, value FROM entries"
KEY_RANGE = "WHERE key >= ? AND key < ?"
# Sorts after the remainder of any key of up to 1,024 bytes.
KEY_SUFFIX_BOUND = b"\xff" * 1025
# SQLite allows 32,766 parameters in a statement.
MAX_STATEMENT_ROWS = 10_000
# SQLite's default for wal_autocheckpoint.
DEFAULT_CHECKPOINT_PAGE_COUNT = 1000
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


class UnavailableStoreError(StorageError):
    """The disk is full or failing, or the store is locked or not writable."""


class SqliteStore:
    """Implements host.store.Store. One thread may write while another reads.

    Reads have their own connection, so they never wait for an fsync. Opening needs no free
    space: a new store that cannot be initialized reads as empty, and each write tries again.
    """

    def __init__(
        self, path: Path, *, sync_writes: bool = True, verify_last_commit: bool = False
    ) -> None:
        """Without `sync_writes`, the caller must sync the file after closing the store.

        Without `verify_last_commit`, a damaged last transaction of the log counts as an
        interrupted write, and is discarded.
        """
        self.path = path
        self._connections: list[sqlite3.Connection] = []
        self._has_schema = False
        # While this is true, writes only append to the log, so that the files can be copied.
        self.are_checkpoints_paused = False
        self._checkpoint_page_count = self._applied_page_count = DEFAULT_CHECKPOINT_PAGE_COUNT
        self._deferred_rows: dict[bytes, bytes | None] = {}
        self._commit_counter: CommitCounter | None = None
        # After a crash, the log can hold a commit that is readable but was never synced.
        with suppress(FileNotFoundError):
            sync_path(get_log_path(path))
        if is_database_empty(path) and read_file_size(get_log_path(path)):
            raise CorruptStoreError(f"{path} is empty or missing, but has a write-ahead log")
        if (damage := find_log_damage(path)) and (
            damage.is_before_last_commit or verify_last_commit
        ):
            part = "its header" if damage.frame_index < 0 else f"frame {damage.frame_index}"
            raise CorruptStoreError(f"{get_log_path(path)} has a wrong checksum in {part}")
        try:
            with self._translate_errors():
                self._writer = self._connect()
                level = "FULL" if sync_writes else "OFF"
                self._writer.execute(f"PRAGMA synchronous={level}")
                # This read must succeed, or a store with content could be taken for empty.
                self._has_schema = self._find_schema()
                with suppress(UnavailableStoreError):
                    self._initialize_file()
                if sync_writes:
                    sync_directory(path.parent)
                self._reader = self._connect()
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
        while self._connections:
            self._connections.pop().close()

    def read_value(self, key: bytes) -> bytes | None:
        return dict(self._select_rows("WHERE key = ?", key)).get(key)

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
        clause = f"{KEY_RANGE} AND substr(key, -{len(key_suffix)}, {len(key_suffix)}) = ?"
        clause += f" ORDER BY key {'DESC' if descending else 'ASC'} LIMIT ?"
        return list(self._select_rows(clause, start, stop, key_suffix, row_count))

    def scan_backward(self, start: bytes, stop: bytes, row_count: int) -> list[tuple[bytes, bytes]]:
        """Implements readings.log.RowReader."""
        return self.scan_range(start, stop, row_count, descending=True)

    def write_batch(self, batch: WriteBatch) -> None:
        if not self._has_schema:
            self._initialize_file()
        batch = {**self._deferred_rows, **batch}
        if self._commit_counter:
            batch |= self._commit_counter.build_next_row()
        with self._translate_errors(), self._writer:
            page_count = 0 if self.are_checkpoints_paused else self._checkpoint_page_count
            if page_count != self._applied_page_count:
                self._writer.execute(f"PRAGMA wal_autocheckpoint={page_count}").fetchall()
                self._applied_page_count = page_count
            if len(batch) > MAX_STATEMENT_ROWS:
                self._writer.execute("BEGIN")
            _insert_rows(self._writer, batch)
        self._deferred_rows.clear()
        if self._commit_counter:
            self._commit_counter.record_commit()

    def start_counting_commits(self) -> int:
        """Return how many counted commits the store has lost. Counting adds a page to a commit."""
        self._commit_counter = CommitCounter(self.path, self.read_value(COMMIT_COUNT_KEY))
        return self._commit_counter.lost_commit_count

    def write_or_defer_batch(self, batch: WriteBatch) -> None:
        """If the disk refuses `batch`, make it part of the next successful write."""
        self._deferred_rows.update(batch)
        with suppress(UnavailableStoreError):
            self.write_batch({})

    def limit_log_size(self, size_bytes: int) -> None:
        """Checkpoint and truncate the write-ahead log at this size, instead of at 4 MB."""
        self._checkpoint_page_count = size_bytes // PAGE_BYTES
        with self._translate_errors():
            self._writer.execute(f"PRAGMA journal_size_limit={size_bytes}").fetchall()

    def reclaim_space(self) -> None:
        """Shrink the file atomically if most of it is free, unless the disk is too full."""
        with suppress(UnavailableStoreError), self._translate_errors():
            query = "SELECT * FROM pragma_freelist_count, pragma_page_count"
            [(free_page_count, page_count)] = self._writer.execute(query)
            if 2 * free_page_count > page_count:
                self._writer.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")

    def verify_content(self) -> None:
        """Raise CorruptStoreError unless the schema, all pages and all checksums are intact."""
        if not self._has_schema:
            return
        with self._translate_errors():
            statements = self._reader.execute("SELECT sql FROM sqlite_master WHERE sql NOT NULL")
            schema = "".join(f"{statement};\n" for (statement,) in statements)
            problems = self._reader.execute("PRAGMA integrity_check(1)").fetchall()
        if f"\nBEGIN;\n{schema}COMMIT;\n" != SCHEMA or problems != [("ok",)]:
            raise CorruptStoreError(f"{self.path} failed the integrity check")
        for _ in self._select_rows(""):
            pass

    def _find_schema(self) -> bool:
        return bool(self._writer.execute("SELECT 1 FROM sqlite_master").fetchall())

    def _initialize_file(self) -> None:
        with self._translate_errors(), self._writer:
            self._writer.executescript("PRAGMA journal_mode=WAL")
            if not self._find_schema():
                self._writer.executescript(SCHEMA)
        self._has_schema = True

    def _connect(self) -> sqlite3.Connection:
        # This VFS admits one process, and keeps the log's index in memory. The default one needs
        # disk space for the index before it can read.
        uri = f"{self.path.absolute().as_uri()}?vfs=unix-excl"
        connection = sqlite3.connect(
            uri, uri=True, isolation_level=None, check_same_thread=False, cached_statements=32
        )
        self._connections.append(connection)
        return connection

    def _select_rows(self, clause: str, *parameters: bytes | int) -> Iterator[tuple[bytes, bytes]]:
        if not self._has_schema:
            return
        with self._translate_errors():
            for key, checksum, value in self._reader.execute(f"{SELECT_ROWS} {clause}", parameters):
                if not is_row_intact(key, checksum, value):
                    raise CorruptStoreError(f"{self.path} has a row with a wrong checksum")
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


def encode_store(batch: WriteBatch) -> bytes:
    """Return the file of a new store that holds `batch`, without any disk operation."""
    connection = _connect_empty_store(threading.get_ident())
    connection.execute("BEGIN")
    try:
        _insert_rows(connection, batch)
        content = connection.serialize()
    finally:
        connection.rollback()
    # Bytes 18 and 19 of the header select write-ahead logging, which no in-memory database has.
    return content[:18] + b"\x02\x02" + content[20:]


@lru_cache(maxsize=1)
def _connect_empty_store(thread_id: int) -> sqlite3.Connection:
    """Creating the schema takes three times as long as encoding a new node's store."""
    connection = sqlite3.connect(":memory:", isolation_level=None)
    connection.executescript(SCHEMA)
    return connection


def _insert_rows(connection: sqlite3.Connection, batch: WriteBatch) -> None:
    rows = ((key, _compute_checksum(key, value or b""), value) for key, value in batch.items())
    while chunk := list(islice(rows, MAX_STATEMENT_ROWS)):
        placeholders = ",".join(["(?,?,?)"] * len(chunk))
        connection.execute(
            f"INSERT INTO changes VALUES {placeholders}", list(chain.from_iterable(chunk))
        )


def _compute_checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key, len(key)))


def is_row_intact(key: object, checksum: object, value: object) -> bool:
    return (
        isinstance(key, bytes)
        and isinstance(value, bytes)
        and checksum == _compute_checksum(key, value)
    )
