"""Reads the intact rows of a corrupt SQLite store."""

import shutil
import sqlite3
import sys
from contextlib import closing, suppress
from pathlib import Path

from meshfl.node.files import PRIVATE_FILE_MODE, create_file
from meshfl.node.storage.store import SCHEMA, SELECT_ROWS, encode_store, is_row_intact
from meshfl.node.storage.write_ahead_log import (
    PAGE_BYTES,
    apply_frames,
    find_log_damage,
    get_log_path,
    is_database_empty,
)

MIN_ROW_BYTES = 32
# Deleted rows leave gaps: a page of chunks can span a thousand row identifiers.
MIN_FAILED_LOOKUPS = 20_000
READ_ERRORS = sqlite3.DatabaseError, UnicodeDecodeError, MemoryError
# Of the file header. Zero makes SQLite use the file's size.
PAGE_COUNT_FIELD = slice(28, 32)


def salvage_rows(path: Path) -> dict[bytes, bytes]:
    """Return the rows of a corrupt store that are still reachable and match their checksums.

    The store is not modified. After damage to its log, the result is the union of the rows of each
    variant of that log, and of those that SQLite reads if it discards only the last commit.
    """
    damage, rows = find_log_damage(path), {}
    copy_path = path.with_name(f"salvage-{path.name}")
    try:
        if damage is None or not damage.is_before_last_commit:
            _copy_database_file(path, copy_path)
            with suppress(FileNotFoundError):
                shutil.copy(get_log_path(path), get_log_path(copy_path))
            rows = _salvage_file(copy_path)
        for frames in reversed(damage.variants if damage else []):
            _copy_database_file(path, copy_path)
            apply_frames(copy_path, frames)
            rows |= _salvage_file(copy_path)
    finally:
        _delete_database(copy_path)
    return rows


def _copy_database_file(path: Path, copy_path: Path) -> None:
    _delete_database(copy_path)
    if is_database_empty(path):
        create_file(copy_path, encode_store({}), PRIVATE_FILE_MODE)
    else:
        shutil.copy(path, copy_path)


def _delete_database(path: Path) -> None:
    for file_path in path.parent.glob(f"{path.name}*"):
        file_path.unlink()


def _salvage_file(path: Path) -> dict[bytes, bytes]:
    with closing(sqlite3.connect(path)) as connection:
        if rows := _read_intact_rows(connection, path):
            return rows
    # The first page holds only the header and the schema, which are the same in every store.
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(SCHEMA)
        content = bytearray(connection.serialize()[:PAGE_BYTES] + path.read_bytes()[PAGE_BYTES:])
        content[PAGE_COUNT_FIELD] = bytes(4)
        connection.deserialize(content)
        return _read_intact_rows(connection, path)


def _read_intact_rows(connection: sqlite3.Connection, path: Path) -> dict[bytes, bytes]:
    """Look rows up by identifier, which skips damaged pages. A scan would end at the first."""
    rows: dict[bytes, bytes] = {}
    with suppress(*READ_ERRORS):
        # With this setting SQLite reads on despite a truncated file or a damaged schema entry.
        connection.execute("PRAGMA writable_schema=ON")
        connection.execute(f"{SELECT_ROWS} LIMIT 0")
        total_bytes = sum(file.stat().st_size for file in path.parent.glob(f"{path.name}*"))
        max_failures = max(total_bytes // MIN_ROW_BYTES, MIN_FAILED_LOOKUPS)
        row_id = failure_count = 0
        while failure_count < max_failures and (row_id := _find_next_row_id(connection, row_id)):
            failure_count += 1
            with suppress(*READ_ERRORS):
                for row in connection.execute(f"{SELECT_ROWS} WHERE rowid = ?", (row_id,)):
                    if is_row_intact(*row):
                        rows[row[0]], failure_count = row[2], 0
    return rows


def _find_next_row_id(connection: sqlite3.Connection, row_id: int) -> int:
    """Return the next identifier to try, or 0 after the last row.

    Identifiers have no checksum, so a gap is skipped only if a search from its other end agrees.
    """
    select = "SELECT rowid FROM entries NOT INDEXED WHERE rowid"
    with suppress(*READ_ERRORS):
        after = connection.execute(f"{select} > ? ORDER BY rowid LIMIT 1", (row_id,)).fetchone()
        bound = after or (sys.maxsize,)
        before = connection.execute(f"{select} < ? ORDER BY rowid DESC LIMIT 1", bound).fetchone()
        if (before or (0,)) <= (row_id,) < bound:
            return int(after[0]) if after else 0
    return row_id + 1
