"""Each write of the store is synced before it returns. No kill of a process can show that."""

import sqlite3
import subprocess
import sys

from meshfl.storage.store import SqliteStore
from tests.support.tracing import require_strace

SYNCHRONOUS_FULL = 2
WRITER = """
import os, pathlib, sys
from meshfl.storage.store import SqliteStore
with SqliteStore(pathlib.Path(sys.argv[1])) as store:
    for number in range(6):
        store.write_batch({b"key": bytes([number])})
        os.write(1, b"returned")
"""


def test_each_write_is_followed_by_an_fsync_of_the_log(tmp_path):
    require_strace()
    command = ["strace", "-y", "-e", "trace=write,pwrite64,fsync,fdatasync", sys.executable]
    trace = subprocess.run(
        [*command, "-c", WRITER, tmp_path / "store"], capture_output=True, text=True, check=True
    ).stderr
    *writes, _ = trace.split('"returned"')
    assert len(writes) == 6
    for calls in writes:
        assert "sync(" in [call for call in calls.splitlines() if "store-wal" in call][-1]


def test_each_writing_connection_syncs_its_commits(tmp_path, monkeypatch):
    connections, connect = [], sqlite3.connect

    def record_connection(*arguments, **options):
        connections.append(connect(*arguments, **options))
        return connections[-1]

    monkeypatch.setattr(sqlite3, "connect", record_connection)
    with SqliteStore(tmp_path / "store") as store:
        store.write_batch({b"key": b"value"})
        [writer] = [connection for connection in connections if connection.total_changes]
        assert writer.execute("PRAGMA synchronous").fetchone()[0] >= SYNCHRONOUS_FULL
