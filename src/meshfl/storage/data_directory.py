"""A node's data directory: its lock, its owner, formatting, and recovery from corruption."""

import logging
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import repeat
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct, json

from meshfl.archive.layout import list_first_rows, read_states, select_complete_versions
from meshfl.archive.salvaged_head import build_ledger_rows, build_salvaged_rows
from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.host.backups import mark_backup
from meshfl.protocol.records import Epoch
from meshfl.protocol.store import Store
from meshfl.storage.commit_counter import COMMIT_COUNT_KEY, get_counter_path, read_counter_file
from meshfl.storage.doublewrite import complete_checkpoint, get_doublewrite_path
from meshfl.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_file,
    sync_directory,
)
from meshfl.storage.files import lock_directory as lock_directory
from meshfl.storage.repair import (
    QUARANTINE_PREFIX,
    finish_repair,
    open_intact_store,
    quarantine_log,
    replace_store,
    replace_unreadable_files,
)
from meshfl.storage.salvage import SalvagedRows, salvage_rows
from meshfl.storage.store import (
    SqliteStore,
    UnavailableStoreError,
    encode_store,
    translate_os_errors,
)
from meshfl.storage.write_ahead_log import get_log_path, is_log_truncated

# Format 1 differs in its posted readings, which reading_migration.py converts. Format 2 lacks the
# rows of reading_owners.py. A release of format 3 would ignore the protocol level of a record.
DATA_FORMAT_VERSION = 4
# Readings have their own file, so that damage to the protocol state cannot cost any of them.
STATE_FILE = "state.sqlite"
READINGS_FILE = "readings.sqlite"
# A one-device node posts about 150 kB of readings a year.
READINGS_LOG_BYTES = 128 << 10
# A node takes a step every 2 s.
SCRUB_PAUSE_STEPS = 300
IDENTITY_KEY = b"node/identity"
# JSON list of the fleet's identifiers before each recovery. Readings stay valid across them.
GENERATIONS_KEY = b"node/generations"

logger = logging.getLogger(__name__)


class Identity(Struct, frozen=True):
    """The owner of a store."""

    fleet_id: str
    node: str
    format_version: int = DATA_FORMAT_VERSION


class Stores(NamedTuple):
    state: SqliteStore
    readings: SqliteStore


def read_identity(store: Store) -> Identity | None:
    encoded = store.read_value(IDENTITY_KEY)
    return None if encoded is None else json.decode(encoded, type=Identity)


def write_identity(store: Store, identity: Identity) -> None:
    store.write_batch({IDENTITY_KEY: json.encode(identity)})


def format_directory(
    path: Path,
    identity: Identity,
    devices: Iterable[int],
    epoch: Epoch,
    models: Sequence[bytes] = (),
) -> None:
    """Write the first epoch of a fleet into an unused data directory. The caller syncs it."""
    with _create_and_lock(path):
        for pattern in (f"{STATE_FILE}*", f"{READINGS_FILE}*", f"{QUARANTINE_PREFIX}*"):
            if used_path := next(path.glob(pattern), None):
                raise InputError(
                    f"{path} is already a data directory (it contains {used_path.name}); "
                    "start the node on it as it is, or choose an empty directory"
                )
        create_file(path / STATE_FILE, encode_first_state(identity, devices, epoch, models))


def encode_first_state(
    identity: Identity, devices: Iterable[int], epoch: Epoch, models: Sequence[bytes] = ()
) -> bytes:
    """Return the STATE_FILE of a fleet's first start."""
    return encode_store(
        {IDENTITY_KEY: json.encode(identity)} | list_first_rows(devices, epoch, models)
    )


@contextmanager
def open_directory(path: Path, identity: Identity) -> Iterator[Stores]:
    """Lock a data directory and open its stores. An absent store is created blank."""
    state_path, readings_path = path / STATE_FILE, path / READINGS_FILE
    with ExitStack() as stack:
        with translate_os_errors(path):
            stack.enter_context(_create_and_lock(path))
        state = stack.enter_context(open_store(state_path, identity))
        generations = read_earlier_fleet_ids(state)
        readings = stack.enter_context(open_store(readings_path, identity, generations))
        if read_identity(readings) and not read_identity(state):
            logger.error(
                "%s was damaged, emptied or deleted; the node rejoins without votes, "
                "and fetches its saved versions from other nodes",
                state_path,
            )
        for store in (state, readings):
            store.start_counting_keys()
            if read_identity(store) != identity:
                store.write_or_defer_batch({IDENTITY_KEY: json.encode(identity)})
        yield Stores(state, readings)


def scrub_store(store: SqliteStore) -> Iterator[None]:
    """Verify a few rows per step, with a pause before each pass. Raise CorruptStoreError."""
    while True:
        yield from repeat(None, SCRUB_PAUSE_STEPS)
        row_id = 0
        while row_id := store.scrub_rows(row_id):
            yield


@contextmanager
def _create_and_lock(path: Path) -> Iterator[None]:
    if not path.is_dir():
        path.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        sync_directory(path.parent)
    with lock_directory(path):
        yield


def read_earlier_fleet_ids(state: Store) -> list[str]:
    return json.decode(state.read_value(GENERATIONS_KEY) or b"[]", type=list[str])


def open_store(
    path: Path, identity: Identity, earlier_fleet_ids: Sequence[str] = ()
) -> SqliteStore:
    """Open and verify one store of a locked directory. A corrupt store is set aside."""
    check_owner = partial(_check_identity, path, identity, earlier_fleet_ids)
    is_readings = path.name == READINGS_FILE
    with translate_os_errors(path), ExitStack() as cleanup:
        finish_repair(path)
        # Earlier releases and `cp` let all users read these files.
        for file_path in (path, get_log_path(path), get_doublewrite_path(path)):
            with suppress(OSError):
                file_path.chmod(file_path.stat().st_mode & PRIVATE_FILE_MODE)
        replace_unreadable_files(path)
        complete_checkpoint(path)
        if is_log_truncated(path):
            logger.warning(
                "%s ends inside a frame: a write was interrupted, or the file was truncated",
                get_log_path(path),
            )
        # SQLite reports a failed read as corruption, so only a repeated finding counts.
        for _ in range(2):
            try:
                # An interrupted checkpoint can leave intact rows of different commits. That is
                # harmless for readings, but not for votes.
                store = open_intact_store(path, remove_redundant_log=is_readings)
                cleanup.enter_context(store)
                check_owner(store.read_value(IDENTITY_KEY))
                # Rows can be intact and still refer to rows that are gone.
                read_states(store)
                break
            except CorruptStoreError as error:
                cause = str(error)
                cleanup.close()
        else:
            logger.error("%s", cause)
            with salvage_rows(path) as rows:
                check_owner(rows.get(IDENTITY_KEY))
                _replace_corrupt_store(path, rows)
            store = cleanup.enter_context(SqliteStore(path))
        if is_readings:
            store.checkpoint_each_commit(READINGS_LOG_BYTES)
        if lost_commit_count := store.start_counting_commits():
            _accept_lost_commits(store, lost_commit_count)
        elif store.is_counter_damaged and read_states(store)[0]:
            logger.error(
                "%s is damaged, so %s may lack acknowledged commits; "
                "the node rejoins as from a backup",
                *(get_counter_path(path), path.name),
            )
            quarantine_log(path)
            mark_backup(store)
        cleanup.pop_all()
    return store


def _accept_lost_commits(store: SqliteStore, lost_commit_count: int) -> None:
    """Call this before the first write, which overwrites the log after its last valid commit."""
    is_readings = store.path.name == READINGS_FILE
    logger.error(
        "%s lacks its last %d acknowledged commits: it was replaced, or %s was truncated or "
        "deleted; %s",
        store.path,
        lost_commit_count,
        get_log_path(store.path).name,
        "post the recent readings again" if is_readings else "the node rejoins as from a backup",
    )
    quarantine_log(store.path)
    # Either commit stores the current count, so that the loss is reported once.
    if read_states(store)[0]:
        mark_backup(store)
    else:
        store.write_or_defer_batch({})


def _check_identity(
    path: Path, expected: Identity, earlier_fleet_ids: Sequence[str], encoded_owner: bytes | None
) -> None:
    owner = expected if encoded_owner is None else json.decode(encoded_owner, type=Identity)
    if owner.format_version > expected.format_version:
        raise StorageError(
            f"{path} has format version {owner.format_version}, and this release reads "
            f"up to version {expected.format_version}; run the release that wrote it"
        )
    if owner.node != expected.node or owner.fleet_id not in (expected.fleet_id, *earlier_fleet_ids):
        raise InputError(
            f"{path.parent} belongs to {owner.node} of fleet {owner.fleet_id}, not to "
            f"{expected.node} of fleet {expected.fleet_id}; pass this node's own data directory "
            "with --data-dir, or an empty one to rejoin as a replacement; after a recovery, "
            "convert it with `meshfl recover --rejoin`"
        )


def _replace_corrupt_store(path: Path, rows: SalvagedRows) -> None:
    """Set the store aside, and replace it with its intact rows, less all protocol state.

    Partial protocol state could contradict the node's earlier votes. Without any, its devices
    rejoin as empty.
    """
    keys = {key for key in rows if not key.startswith(b"host/")}
    # A store without an owner may be of an earlier generation, whose head proves no fork.
    new_rows = build_salvaged_rows(rows) if IDENTITY_KEY in rows else {}
    new_rows |= build_ledger_rows(rows, may_be_outdated=rows.may_be_outdated)
    # The loss of the counter's row alone is no loss of commits.
    new_rows[COMMIT_COUNT_KEY] = rows.get(COMMIT_COUNT_KEY, read_counter_file(path).to_bytes(8))
    keys.update(select_complete_versions(rows), new_rows)
    try:
        directory = replace_store(path, sorted(keys), lambda key: new_rows.get(key) or rows[key])
    except UnavailableStoreError as error:
        raise UnavailableStoreError(
            f"{error}; {path} is unchanged, and its repair needs about its size in free space"
        ) from None
    logger.error(
        "kept %d rows of %s, but not %d that its index lists; the original is in %s",
        *(len(keys), path, rows.lost_row_count, directory),
    )
    if rows.may_be_outdated and path.name == READINGS_FILE:
        logger.error("%s may lack changes of a recent commit; post the recent readings again", path)
