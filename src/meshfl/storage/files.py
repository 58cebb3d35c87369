"""Durable file operations and directory locks."""

import fcntl
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from meshfl.errors import InputError

SYNC_THREAD_COUNT = 32
PUBLIC_FILE_MODE = 0o644
PRIVATE_FILE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700


def read_file_size(path: Path) -> int:
    """Return 0 if `path` does not exist."""
    return path.stat().st_size if path.exists() else 0


def copy_owner(source_path: Path, path: Path) -> None:
    """As root, give `path` the owner of `source_path`, as SQLite does with a database's log."""
    if os.geteuid() == 0:
        with suppress(OSError):
            status = source_path.stat()
            os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in `path` durable."""
    sync_path(path)


def sync_trees(directories: Iterable[Path]) -> None:
    """Sync `directories` and their content. Concurrent calls of fsync share journal commits."""
    paths = [path for directory in directories for path in (*directory.rglob("*"), directory)]
    with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
        list(executor.map(sync_path, paths))


def create_file(path: Path, content: bytes, mode: int = PUBLIC_FILE_MODE) -> None:
    """Write `path` without syncing it."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(content)


def write_file(path: Path, content: bytes, mode: int = PUBLIC_FILE_MODE) -> None:
    """Replace `path` atomically. The new name is durable after `sync_directory(path.parent)`."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    create_file(temporary_path, content, mode)
    sync_path(temporary_path)
    temporary_path.replace(path)


def is_locked(path: Path) -> bool:
    """Return whether a process holds a lock of `fcntl.flock` on `path`."""
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
    return False


@contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Hold an exclusive lock on `path`. The kernel releases it when the process ends."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"{path} is in use by another process; stop that one first") from None
        yield
    finally:
        os.close(descriptor)
