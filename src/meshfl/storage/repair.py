"""Opens a store only if it is intact, and replaces a corrupt one with its intact rows.

A repair prepares everything in a staging directory, and takes effect with one rename, to the name
with SALVAGED_SUFFIX. The next start undoes a repair that ended before it, and completes any other.
"""

import logging
import os
import secrets
import shutil
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

from meshfl.errors import CorruptStoreError
from meshfl.storage.commit_counter import get_counter_path
from meshfl.storage.files import PRIVATE_DIRECTORY_MODE, copy_owner, sync_directory, sync_path
from meshfl.storage.log_damage import find_log_damage
from meshfl.storage.store import SqliteStore, UnavailableStoreError
from meshfl.storage.unreadable_pages import copy_readable_pages, has_read_error
from meshfl.storage.write_ahead_log import get_log_path, is_database_empty

QUARANTINE_PREFIX = "corrupt-"
# Of a complete replacement for a corrupt store, until it is renamed.
SALVAGED_SUFFIX = ".salvaged"
BYTES_PER_COMMIT = 1 << 20
# Of the file's header. SQLite opens a file with a higher value read-only, as on a failing disk.
WRITE_VERSION_OFFSET, MAX_WRITE_VERSION = 18, 2

logger = logging.getLogger(__name__)


def open_intact_store(path: Path, *, remove_redundant_log: bool = False) -> SqliteStore:
    """Raise CorruptStoreError unless the log, all pages and all rows are intact.

    With `remove_redundant_log`, a damaged log of which a salvage would use no frame is removed
    instead, which needs no free space.
    """
    if damage := find_log_damage(path):
        part = "its header" if damage.frame_index < 0 else f"frame {damage.frame_index}"
        message = f"{get_log_path(path)} ends or has a wrong checksum in {part}"
        if damage.frames or not remove_redundant_log or is_database_empty(path):
            raise CorruptStoreError(message)
        logger.error("%s; %s is opened without it", message, path.name)
        _remove_log(path)
    with suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(WRITE_VERSION_OFFSET)
        if int.from_bytes(file.read(1)) > MAX_WRITE_VERSION:
            raise CorruptStoreError(f"{path} has an invalid header")
    with ExitStack() as cleanup:
        store = cleanup.enter_context(SqliteStore(path))
        store.verify_content()
        cleanup.pop_all()
    return store


def write_store(path: Path, keys: Collection[bytes], read_value: Callable[[bytes], bytes]) -> None:
    """Create a store of one file with the rows of `keys`, and read it back. It is not synced."""
    with SqliteStore(path, sync_writes=False) as store:
        batch, batch_bytes = {}, 0
        for key in keys:
            batch[key] = read_value(key)
            if (batch_bytes := batch_bytes + len(key) + len(batch[key])) >= BYTES_PER_COMMIT:
                store.write_batch(batch)
                batch, batch_bytes = {}, 0
        store.write_batch(batch)
    # Closing a store ignores a failed checkpoint, and keeps the log.
    if get_log_path(path).exists():
        raise UnavailableStoreError(f"cannot write {path}: the disk is full or failing")
    with open_intact_store(path) as store:
        if any(store.read_value(key) != read_value(key) for key in keys):
            raise UnavailableStoreError(f"{path} lacks rows that were written; the disk is failing")


def replace_store(
    path: Path, keys: Collection[bytes], read_value: Callable[[bytes], bytes]
) -> Path | None:
    """Replace the store with the rows of `keys`. Return the directory that has the original."""
    staging_directory = _get_staging_directory(path)
    salvaged_path = path.with_suffix(SALVAGED_SUFFIX)
    new_path = staging_directory / salvaged_path.name
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, staging_directory, ignore_errors=True)
        staging_directory.mkdir(PRIVATE_DIRECTORY_MODE)
        write_store(new_path, keys, read_value)
        for created_path in (new_path, staging_directory):
            copy_owner(path if path.exists() else path.parent, created_path)
        sync_path(new_path)
        # The new store keeps writing the counter file, so a link would not preserve it.
        counter_path = get_counter_path(path)
        with suppress(FileNotFoundError):
            sync_path(shutil.copyfile(counter_path, staging_directory / counter_path.name))
        _link_files({path, *path.parent.glob(f"{path.name}-*")} - {counter_path}, staging_directory)
        sync_directory(path.parent)
        new_path.replace(salvaged_path)
        cleanup.pop_all()
    return finish_repair(path)


def replace_unreadable_files(path: Path) -> None:
    """Replace each file of the store that has unreadable pages with a copy that has zeros there.

    The originals are set aside. A crash leaves either form of each file, so it loses nothing.
    """
    paths = path, get_log_path(path), get_counter_path(path)
    if not (failing_paths := list(filter(has_read_error, paths))):
        return
    staging_directory = _get_staging_directory(path)
    try:
        staging_directory.mkdir(PRIVATE_DIRECTORY_MODE)
        damaged_paths = []
        for file_path in failing_paths:
            if copy_readable_pages(file_path, copy_path := staging_directory / file_path.name):
                shutil.copymode(file_path, copy_path)
                copy_owner(file_path, copy_path)
                sync_path(copy_path)
                damaged_paths.append(file_path)
        if not damaged_paths:
            return
        (original_directory := staging_directory / "original").mkdir(PRIVATE_DIRECTORY_MODE)
        # The node goes on writing the other files, so links would not preserve them.
        for file_path in filter(Path.exists, set(paths) - set(damaged_paths)):
            sync_path(shutil.copyfile(file_path, original_directory / file_path.name))
        _link_files(damaged_paths, original_directory)
        directory = _quarantine_directory(original_directory, path.parent)
        for file_path in damaged_paths:
            (staging_directory / file_path.name).replace(file_path)
        sync_directory(path.parent)
        logger.error("replaced the unreadable files of %s; the original is in %s", path, directory)
    finally:
        shutil.rmtree(staging_directory, ignore_errors=True)


def finish_repair(path: Path) -> Path | None:
    """Complete or undo a repair, if any. Return the quarantine directory, if this creates it."""
    staging_directory = _get_staging_directory(path)
    if (salvaged_path := find_current_file(path)) == path:
        shutil.rmtree(staging_directory, ignore_errors=True)
        return None
    sync_directory(path.parent)
    directory = None
    if staging_directory.exists():
        directory = _quarantine_directory(staging_directory, path.parent)
    # The old log must go first. The counter stays, so that lost commits are reported.
    for sidecar_path in set(path.parent.glob(f"{path.name}-*")) - {get_counter_path(path)}:
        sidecar_path.unlink()
    sync_directory(path.parent)
    salvaged_path.replace(path)
    sync_directory(path.parent)
    return directory


def find_current_file(path: Path) -> Path:
    """Return `path`, or its complete replacement if a repair was interrupted."""
    salvaged_path = path.with_suffix(SALVAGED_SUFFIX)
    return salvaged_path if salvaged_path.exists() else path


def quarantine_log(path: Path) -> None:
    """Keep a copy of the store's log, if it has content and the disk has space."""
    staging_directory, log_path = _get_staging_directory(path), get_log_path(path)
    try:
        if log_path.stat().st_size:
            staging_directory.mkdir(PRIVATE_DIRECTORY_MODE)
            sync_path(shutil.copyfile(log_path, staging_directory / log_path.name))
            _quarantine_directory(staging_directory, path.parent)
    except OSError:
        shutil.rmtree(staging_directory, ignore_errors=True)


def _remove_log(path: Path) -> None:
    # After a crash, the database can hold a checkpoint that is readable but was never synced.
    sync_path(path)
    quarantine_log(path)
    get_log_path(path).unlink()
    sync_directory(path.parent)


def _get_staging_directory(path: Path) -> Path:
    return path.with_name(f"repair-{path.stem}")


def _link_files(paths: Iterable[Path], directory: Path) -> None:
    for path in filter(Path.exists, paths):
        try:
            os.link(path, directory / path.name)
        except OSError:
            # Some file systems, such as FAT, have no hard links.
            sync_path(shutil.copyfile(path, directory / path.name))
    sync_directory(directory)


def _quarantine_directory(directory: Path, data_directory: Path) -> Path:
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    name = f"{QUARANTINE_PREFIX}{timestamp}-{secrets.token_hex(4)}"
    quarantine_directory = directory.rename(data_directory / name)
    sync_directory(data_directory)
    return quarantine_directory
