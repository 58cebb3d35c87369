"""SQLite reports a failed read as corruption. No response and no intact store suffers from it."""

import errno
import os
import sqlite3
from unittest.mock import Mock

import pytest

from meshfl.errors import CorruptStoreError, StorageError
from meshfl.storage.checkpointer import Checkpointer
from meshfl.storage.data_directory import open_directory
from meshfl.storage.store import SqliteStore
from tests.node.test_reading_writer import FIRST_TIMESTAMP, ReadingNode, run_async
from tests.node.test_write_ahead_log import IDENTITY, read_rows


def test_one_failed_verification_does_not_set_a_store_aside(tmp_path, monkeypatch):
    with open_directory(tmp_path, IDENTITY) as stores:
        stores.state.write_batch({b"host/other": b"value"})
    results = [CorruptStoreError("failed read"), None, None]
    monkeypatch.setattr(SqliteStore, "verify_content", Mock(side_effect=results))
    with open_directory(tmp_path, IDENTITY) as stores:
        assert stores.state.read_value(b"host/other") == b"value"
    assert not any(tmp_path.glob("corrupt-*"))


def test_a_commit_is_reverted_after_a_failed_read_of_its_checkpoint(tmp_path, monkeypatch):
    with open_directory(tmp_path, IDENTITY) as stores, monkeypatch.context() as patch:
        stores.readings.write_batch({b"row/0": b"old"})
        patch.setattr(Checkpointer, "run_checkpoint", Mock(side_effect=sqlite3.DatabaseError))
        with pytest.raises(StorageError):
            stores.readings.write_batch({b"row/0": b"new"})
    assert read_rows(tmp_path) == {b"row/0": b"old"}


def test_a_revert_reads_no_page_that_a_failed_sync_has_dropped(tmp_path, monkeypatch):
    def discard_unsynced_pages(descriptor):
        if os.path.samefile(descriptor, store.path):
            os.pwrite(descriptor, synced_content, 0)
            store._writer.execute("PRAGMA shrink_memory")
            raise OSError(errno.EIO, "simulated failure")

    rows = {b"row/%03d" % number: bytes(300) for number in range(0, 400, 2)}
    with open_directory(tmp_path, IDENTITY) as (_, store):
        store.write_batch(rows)
        synced_content = store.path.read_bytes()
        with monkeypatch.context() as patch, pytest.raises(StorageError):
            patch.setattr(os, "fdatasync", discard_unsynced_pages)
            store.write_batch({b"row/%03d" % number: b"\1" * 400 for number in range(400)})
        store.write_batch({b"other": b"value"})
        store.verify_content()
    assert read_rows(tmp_path) == rows


@run_async
async def test_a_durable_post_succeeds_although_its_window_cannot_be_read(tmp_path):
    async with ReadingNode(tmp_path / "readings.sqlite") as node:
        error = CorruptStoreError("failed read")
        node.buffer.apply_queued_records = Mock(side_effect=error)
        assert await node.post_readings(0, [FIRST_TIMESTAMP], [1.0]) == []
        assert node.errors.pop() is error
