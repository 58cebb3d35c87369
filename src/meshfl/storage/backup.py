"""Consistent copies of stores that a running node keeps locked against other SQLite clients.

A checkpoint changes only pages that are in the write-ahead log. A copy of the database followed by
one of the log is therefore consistent, unless the log was restarted meanwhile, which changes its
header. A busy node restarts its log more often than a large store can be copied, so a backup locks
the log, and the node pauses the restarts when it next sees that lock.
"""

import fcntl
import shutil
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from meshfl.archive.layout import read_newest_epoch
from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.host.backups import mark_backup
from meshfl.storage.commit_counter import get_counter_path
from meshfl.storage.data_directory import READINGS_FILE, STATE_FILE, read_identity
from meshfl.storage.doublewrite import complete_checkpoint, get_doublewrite_path
from meshfl.storage.files import PRIVATE_DIRECTORY_MODE, is_locked, sync_directory, sync_trees
from meshfl.storage.log_damage import find_log_damage
from meshfl.storage.repair import QUARANTINE_PREFIX, find_current_file, open_intact_store
from meshfl.storage.unreadable_pages import copy_readable_pages
from meshfl.storage.write_ahead_log import LOG_HEADER_BYTES, get_log_path, is_database_empty

# Attempts end when both limits are passed. A node looks for the lock every 2 s.
MIN_COPY_ATTEMPT_COUNT = 5
COPY_TIMEOUT_SECONDS = 30.0


def back_up_directory(node_name: str, data_directory: Path, output_directory: Path) -> int:
    """Write a verified data directory, completely or not at all. Return its size in bytes."""
    if not (data_directory / STATE_FILE).is_file():
        raise InputError(f"{data_directory} has no {STATE_FILE}; pass the node's --data-dir")
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        raise InputError(f"--output {output_directory} is not an empty directory; choose another")
    output_directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
    output_directory.chmod(PRIVATE_DIRECTORY_MODE)
    names = [name for name in (READINGS_FILE, STATE_FILE) if (data_directory / name).exists()]
    with tempfile.TemporaryDirectory(prefix="incomplete-", dir=output_directory) as staging_path:
        staging_directory = Path(staging_path)
        for name in names:
            if is_database_empty(data_directory / name):
                raise CorruptStoreError(f"{data_directory / name} is empty; start the node first")
            if find_current_file(data_directory / name).name != name:
                raise CorruptStoreError(
                    f"the repair of {data_directory / name} is unfinished; start the node first"
                )
            modification_time = (data_directory / name).stat().st_mtime_ns
            copy_database(data_directory / name, staging_directory)
            # The copy of a database that changed meanwhile is consistent only with its log.
            is_unchanged = (data_directory / name).stat().st_mtime_ns == modification_time
            with open_intact_store(
                staging_directory / name,
                remove_redundant_log=is_unchanged and name == READINGS_FILE,
            ) as store:
                if store.start_counting_commits():
                    raise CorruptStoreError(
                        f"{data_directory / name} lacks acknowledged commits; start the node first"
                    )
                if (owner := read_identity(store)) and owner.node != node_name:
                    raise InputError(f"{data_directory} belongs to {owner.node}, not {node_name}")
                if name == STATE_FILE:
                    if READINGS_FILE not in names and read_newest_epoch(store).number <= 0:
                        raise InputError(
                            f"no node has run on {data_directory}, so it has no {READINGS_FILE}; "
                            "pass the --data-dir with which the node runs"
                        )
                    mark_backup(store)
            get_counter_path(store.path).unlink(missing_ok=True)
        for path in staging_directory.glob(f"{QUARANTINE_PREFIX}*"):
            shutil.rmtree(path)
        sync_trees([staging_directory])
        # STATE_FILE is moved last, and marks the backup as complete.
        for path in sorted(staging_directory.iterdir(), key=lambda path: path.name == STATE_FILE):
            path.rename(output_directory / path.name)
    sync_directory(output_directory)
    sync_directory(output_directory.absolute().parent)
    return sum((output_directory / name).stat().st_size for name in names)


def copy_database(database_path: Path, copy_directory: Path) -> None:
    """Copy a database and its log, with every write that was acknowledged before the call."""
    log_path = get_log_path(database_path)
    deadline, attempt_count = time.monotonic() + COPY_TIMEOUT_SECONDS, 0
    # The counter is copied first, so that it does not exceed the copy's commits.
    with suppress(FileNotFoundError):
        counter_path = get_counter_path(database_path)
        copy_readable_pages(counter_path, copy_directory / counter_path.name)
    copy_path = copy_directory / database_path.name
    with ExitStack() as stack:
        # This precedes the copy of the log too, so that it holds no later commit.
        stack.callback(get_doublewrite_path(copy_path).unlink, missing_ok=True)
        with suppress(OSError):
            shutil.copyfile(get_doublewrite_path(database_path), get_doublewrite_path(copy_path))
        with suppress(FileNotFoundError):
            fcntl.flock(stack.enter_context(log_path.open("rb")), fcntl.LOCK_SH)
        while attempt_count < MIN_COPY_ATTEMPT_COUNT or time.monotonic() < deadline:
            attempt_count += 1
            revision = _read_revision(database_path)
            unreadable_count = copy_readable_pages(database_path, copy_path)
            (copy_directory / log_path.name).unlink(missing_ok=True)
            with suppress(FileNotFoundError):
                unreadable_count += copy_readable_pages(log_path, copy_directory / log_path.name)
            if _read_revision(database_path) == revision and (
                unreadable_count or not _is_torn_copy(copy_path, database_path)
            ):
                complete_checkpoint(copy_path)
                return
    raise StorageError(f"{database_path} changes too often to be copied; stop its node first")


def is_being_copied(database_path: Path) -> bool:
    return is_locked(get_log_path(database_path))


def _is_torn_copy(copy_path: Path, database_path: Path) -> bool:
    """A writer that overtakes the copy inside a reused log leaves old frames before new ones."""
    if (damage := find_log_damage(copy_path)) is None:
        return False
    original_damage = find_log_damage(database_path)
    return original_damage is None or original_damage.frame_index != damage.frame_index


def _read_revision(database_path: Path) -> bytes | int:
    """Return the log's header, or the database's modification time if none is readable."""
    with suppress(OSError), get_log_path(database_path).open("rb") as log:
        if header := log.read(LOG_HEADER_BYTES):
            return header
    return database_path.stat().st_mtime_ns
