"""Disk faults on a node's store. Posted readings cannot be recreated, so they are left alone."""

import shutil
from contextlib import suppress
from pathlib import Path

from meshfl.errors import CorruptStoreError
from meshfl.faults.actions import StartNode
from meshfl.faults.schedule import SNAPSHOT_DISKS
from meshfl.host.backups import mark_backup
from meshfl.storage.backup import copy_database
from meshfl.storage.data_directory import STATE_FILE
from meshfl.storage.pages import PAGE_BYTES
from meshfl.storage.store import SqliteStore

CORRUPTED_PAGE_STRIDE = 3
CORRUPTED_BYTES_PER_PAGE = 16


def take_snapshot(data_directory: Path, snapshot_directory: Path) -> None:
    shutil.rmtree(snapshot_directory, ignore_errors=True)
    snapshot_directory.mkdir(parents=True)
    if (data_directory / STATE_FILE).exists():
        copy_database(data_directory / STATE_FILE, snapshot_directory)


def prepare_disk(start: StartNode, data_directory: Path, snapshot_directory: Path) -> None:
    """Give a stopped node the disk that it is to start with."""
    if start.disk in (*SNAPSHOT_DISKS, "empty"):
        for path in data_directory.glob(f"{STATE_FILE}*"):
            path.unlink()
    if start.disk in SNAPSHOT_DISKS:
        for path in snapshot_directory.iterdir():
            shutil.copyfile(path, data_directory / path.name)
    if start.disk == "backup":
        # The snapshot of a corrupted store cannot be marked. The node discards its device states.
        with suppress(CorruptStoreError), SqliteStore(data_directory / STATE_FILE) as store:
            mark_backup(store)
    if start.disk == "corrupt":
        corrupt_store(data_directory / STATE_FILE)


def corrupt_store(path: Path) -> None:
    """Invert the last bytes of some pages, which is where SQLite keeps their rows."""
    try:
        # Closing the store moves its write-ahead log into the file.
        with SqliteStore(path) as store:
            store.verify_content()
    except CorruptStoreError:
        return
    content = bytearray(path.read_bytes())
    for page_end in range(2 * PAGE_BYTES, len(content) + 1, CORRUPTED_PAGE_STRIDE * PAGE_BYTES):
        for offset in range(page_end - CORRUPTED_BYTES_PER_PAGE, page_end):
            content[offset] ^= 0xFF
    path.write_bytes(content)
