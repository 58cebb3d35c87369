"""Durable file operations and directory locks."""

import fcntl
import os
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path

from meshfl.errors import InputError

SYNC_THREAD_COUNT = 32
# For more paths, one call of sync is faster, although it also waits for other programs' writes.
MAX_FSYNC_COUNT = 4000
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


def sync_paths(paths: Collection[Path]) -> None:
    """Concurrent calls of fsync share journal commits."""
    if len(paths) > MAX_FSYNC_COUNT:
        os.sync()
        return
    # One task for each path would cost more than most calls.
    parts = (islice(paths, start, None, SYNC_THREAD_COUNT) for start in range(SYNC_THREAD_COUNT))
    with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
        list(executor.map(lambda part: list(map(sync_path, part)), islice(parts, len(paths))))


def sync_trees(directories: Iterable[Path]) -> None:
    """Sync `directories` and their content."""
    paths = (path for directory in directories for path in (*directory.rglob("*"), directory))
    sync_paths(list(islice(paths, MAX_FSYNC_COUNT + 1)))


def create_file(path: Path, content: bytes, mode: int = PUBLIC_FILE_MODE) -> None:
    """Write `path` without syncing it."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(content)


def write_file(path: Path, content: bytes, mode: int = PUBLIC_FILE_MODE) -> None:
    """Replace `path` atomically. The new name is durable after `sync_directory(path.parent)`."""
    temporary_path = _get_temporary_path(path)
    create_file(temporary_path, content, mode)
    sync_path(temporary_path)
    temporary_path.replace(path)


def write_files(contents: Iterable[tuple[Path, bytes]]) -> None:
    """Replace each path atomically and durably, in any order. Create a missing parent."""
    paths = {}
    for path, content in contents:
        path.parent.mkdir(exist_ok=True)
        paths[temporary_path := _get_temporary_path(path)] = path
        create_file(temporary_path, content)
    sync_paths(paths)
    for temporary_path, path in paths.items():
        temporary_path.replace(path)
    sync_paths({path.parent for path in paths.values()})


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.tmp")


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
