"""Reads the intact rows of a corrupt SQLite store."""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from meshfl.node.storage.store import SCHEMA, SELECT_ROWS, is_row_intact

MIN_ROW_BYTES = 32
PAGE_BYTES = 4096
# Of the file header. Zero makes SQLite use the file's size.
PAGE_COUNT_FIELD = slice(28, 32)


def salvage_rows(path: Path) -> dict[bytes, bytes]:
    """Return the rows of a corrupt store that are still reachable and match their checksums."""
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
    rows: dict[bytes, bytes] = {}
    read_errors = sqlite3.DatabaseError, UnicodeDecodeError, MemoryError
    with suppress(*read_errors):
        # With this setting SQLite reads on despite a truncated file or a damaged schema entry.
        connection.execute("PRAGMA writable_schema=ON")
        connection.execute(f"{SELECT_ROWS} LIMIT 0")
        # Row identifiers are dense, since an update keeps its row. A lookup by identifier skips
        # the damaged pages, at the first of which a scan would end.
        total_bytes = sum(file.stat().st_size for file in path.parent.glob(f"{path.name}*"))
        last_row_id = total_bytes // MIN_ROW_BYTES
        with suppress(*read_errors):
            query = "SELECT rowid FROM entries NOT INDEXED ORDER BY rowid DESC LIMIT 1"
            for (row_id,) in connection.execute(query):
                last_row_id = min(row_id, last_row_id)
        for row_id in range(1, last_row_id + 1):
            with suppress(*read_errors):
                cursor = connection.execute(f"{SELECT_ROWS} WHERE rowid = ?", (row_id,))
                rows.update((row[0], row[2]) for row in cursor if is_row_intact(*row))
    return rows
