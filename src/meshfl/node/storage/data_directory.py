"""A node's data directory: its lock, its owner, formatting, and recovery from corruption."""

import logging
import shutil
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct, json

from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.host.archive import (
    ARCHIVE_PREFIXES,
    list_first_rows,
    read_states,
    select_complete_versions,
)
from meshfl.host.store import Store
from meshfl.node.files import (
    PRIVATE_DIRECTORY_MODE,
    create_file,
    read_file_size,
    sync_directory,
    sync_path,
)
from meshfl.node.files import lock_directory as lock_directory
from meshfl.node.storage.salvage import salvage_rows
from meshfl.node.storage.store import KEY_SUFFIX_BOUND, SqliteStore, encode_store
from meshfl.node.storage.write_ahead_log import (
    PAGE_BYTES,
    find_log_damage,
    get_log_path,
    is_log_truncated,
)
from meshfl.protocol.records import Epoch

# Format 1 differs in its posted readings, which reading_migration.py converts. Format 2 lacks the
# rows of reading_owners.py.
DATA_FORMAT_VERSION = 3
# Readings have their own file, so that damage to the protocol state cannot cost any of them.
STATE_FILE = "state.sqlite"
READINGS_FILE = "readings.sqlite"
QUARANTINE_PREFIX = "corrupt-"
# Exists from when a running node found a corrupt row until both stores were verified in full.
SUSPECT_FILE = "verify-at-start"
# Verifying this much takes about 0.2 s. The start time must not grow with the years, so in a larger
# store only the rows that are read are verified; see also scrub_archive.
MAX_VERIFIED_READINGS_BYTES = 64 << 20
MAX_VERIFIED_STATE_BYTES = 16 << 20
SCRUB_ROW_COUNT = 256
# Of a complete replacement for a corrupt store, until it is renamed.
SALVAGED_SUFFIX = ".salvaged"
# A one-device node posts about 150 kB of readings a year. A checkpoint follows every eighth post.
READINGS_LOG_BYTES = 128 << 10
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
    suspect_path = path / SUSPECT_FILE

    def needs_verification(store_path: Path, max_bytes: int) -> bool:
        size_bytes = read_file_size(store_path)
        # SQLite pads a truncated last page with zeros, without an error.
        return size_bytes <= max_bytes or size_bytes % PAGE_BYTES > 0 or suspect_path.exists()

    verify = needs_verification(state_path, MAX_VERIFIED_STATE_BYTES)
    with _create_and_lock(path), open_store(state_path, identity, verify=verify) as state:
        verify = needs_verification(readings_path, MAX_VERIFIED_READINGS_BYTES)
        with open_store(
            readings_path, identity, _read_generations(state), verify=verify
        ) as readings:
            suspect_path.unlink(missing_ok=True)
            try:
                readings.limit_log_size(READINGS_LOG_BYTES)
                _report_lost_commits(readings)
                if read_identity(readings) and not read_identity(state):
                    logger.error(
                        "%s was damaged, emptied or deleted; the node rejoins without votes, "
                        "and fetches its saved versions from other nodes",
                        state_path,
                    )
                for store in (state, readings):
                    if read_identity(store) != identity:
                        store.write_or_defer_batch({IDENTITY_KEY: json.encode(identity)})
                yield Stores(state, readings)
            except CorruptStoreError:
                with suppress(OSError):
                    suspect_path.touch()
                raise


def _report_lost_commits(readings: SqliteStore) -> None:
    """Call this before the first write, which overwrites the log after its last valid commit."""
    if lost_commit_count := readings.start_counting_commits():
        log_path = get_log_path(readings.path)
        logger.error(
            "%s lacks its last %d acknowledged commits: it was replaced, or %s was truncated or "
            "deleted; post the recent readings again",
            readings.path,
            lost_commit_count,
            log_path.name,
        )
        # A full disk must not prevent the start.
        with suppress(OSError):
            if log_path.stat().st_size:
                _quarantine_files(readings.path.parent, [log_path])
        # This commit resets the count, so that the loss is reported once.
        readings.write_or_defer_batch({})


def scrub_archive(store: Store) -> Iterator[None]:
    """Read all saved versions once, a page per step. A damaged row raises CorruptStoreError."""
    for prefix in ARCHIVE_PREFIXES:
        start = prefix
        while rows := store.scan_range(start, prefix + KEY_SUFFIX_BOUND, SCRUB_ROW_COUNT):
            start = rows[-1][0] + b"\0"
            yield


@contextmanager
def _create_and_lock(path: Path) -> Iterator[None]:
    if not path.is_dir():
        path.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        sync_directory(path.parent)
    with lock_directory(path):
        yield


def _read_generations(state: Store) -> list[str]:
    return json.decode(state.read_value(GENERATIONS_KEY) or b"[]", type=list[str])


def open_store(
    path: Path, identity: Identity, earlier_fleet_ids: Sequence[str] = (), *, verify: bool = True
) -> SqliteStore:
    """Open and verify one store of a locked directory. A corrupt store is set aside."""
    check_owner = partial(_check_identity, path, identity, earlier_fleet_ids)
    _install_salvaged_store(path)
    if is_log_truncated(path):
        logger.warning(
            "%s ends inside a frame: either an unacknowledged write was interrupted, or the file "
            "was truncated and the commits after its end are lost",
            get_log_path(path),
        )
    # A damaged last commit may be a write that a power loss interrupted. Salvaging it costs no
    # reading, but would cost the state its votes, whereas consensus tolerates an older state.
    is_readings = path.name == READINGS_FILE
    if not is_readings and (damage := find_log_damage(path)) and not damage.is_before_last_commit:
        directory = _quarantine_files(path.parent, [get_log_path(path)])
        logger.warning("discarding the damaged last commit of %s; see %s", path, directory)
    try:
        with ExitStack() as cleanup:
            store = cleanup.enter_context(SqliteStore(path, verify_last_commit=is_readings))
            if verify:
                store.verify_content()
            check_owner(store.read_value(IDENTITY_KEY))
            # Rows can be intact and still refer to rows that are gone.
            read_states(store)
            cleanup.pop_all()
            return store
    except CorruptStoreError as error:
        logger.error("%s", error)
    rows = salvage_rows(path)
    check_owner(rows.get(IDENTITY_KEY))
    _replace_corrupt_store(path, rows)
    return SqliteStore(path)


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


def _replace_corrupt_store(path: Path, rows: dict[bytes, bytes]) -> None:
    """Copy the store aside, and replace it with its intact rows, less all protocol state.

    Partial protocol state could contradict the node's earlier votes. Without any, its devices
    rejoin as empty. After a crash at any step, the next start completes the procedure.
    """
    kept_rows = {key: value for key, value in rows.items() if not key.startswith(b"host/")}
    kept_rows |= select_complete_versions(rows)
    directory = _quarantine_files(path.parent, [path, *path.parent.glob(f"{path.name}-*")])
    with SqliteStore(directory / "salvaged.sqlite") as store:
        store.write_batch(kept_rows)
    store.path.replace(path.with_suffix(SALVAGED_SUFFIX))
    sync_directory(path.parent)
    _install_salvaged_store(path)
    logger.error("kept %d rows of %s; the original is in %s", len(kept_rows), path, directory)


def _quarantine_files(data_directory: Path, paths: Iterable[Path]) -> Path:
    """Return a new directory with durable copies of `paths`."""
    prefix = time.strftime(f"{QUARANTINE_PREFIX}%Y%m%dT%H%M%SZ-", time.gmtime())
    directory = Path(tempfile.mkdtemp(prefix=prefix, dir=data_directory))
    for path in filter(Path.exists, paths):
        sync_path(shutil.copyfile(path, directory / path.name))
    sync_directory(directory)
    return directory


def _install_salvaged_store(path: Path) -> None:
    """Replace the store if its replacement is complete. The old log must go first."""
    if (salvaged_path := path.with_suffix(SALVAGED_SUFFIX)).exists():
        for sidecar_path in path.parent.glob(f"{path.name}-*"):
            sidecar_path.unlink()
        sync_directory(path.parent)
        salvaged_path.replace(path)
        sync_directory(path.parent)
