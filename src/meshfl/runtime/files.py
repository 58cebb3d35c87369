"""Durable file operations and directory locks."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from meshfl.errors import InputError

PRIVATE_FILE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in `path` durable."""
    sync_path(path)


def write_file(path: Path, content: bytes, mode: int = 0o644) -> None:
    """Replace `path` atomically. The new name is durable after `sync_directory(path.parent)`."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    with open(temporary_path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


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
