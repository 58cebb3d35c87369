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
from meshfl.host.archive import list_first_rows, read_states, select_complete_versions
from meshfl.host.store import Store
from meshfl.node.files import PRIVATE_DIRECTORY_MODE, create_file, sync_directory, sync_path
from meshfl.node.files import lock_directory as lock_directory
from meshfl.node.storage.salvage import salvage_rows
from meshfl.node.storage.store import SqliteStore, encode_store
from meshfl.protocol.records import Epoch

# Format 1 differs in its posted readings, which reading_migration.py converts.
DATA_FORMAT_VERSION = 2
# Readings have their own file, so that damage to the protocol state cannot cost any of them.
STATE_FILE = "state.sqlite"
READINGS_FILE = "readings.sqlite"
QUARANTINE_PREFIX = "corrupt-"
# Exists from when a running node found a corrupt row until both stores were verified in full.
SUSPECT_FILE = "verify-at-start"
# Verifying this much takes about 0.2 s. In a larger store of readings, the start time must not grow
# with the years, so only the rows that are read are verified.
MAX_VERIFIED_READINGS_BYTES = 64 << 20
# A one-device node posts about 150 kB of readings a year. A checkpoint follows every tenth post.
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
    with _create_and_lock(path), open_store(path / STATE_FILE, identity) as state:
        readings_path, suspect_path = path / READINGS_FILE, path / SUSPECT_FILE
        size_bytes = readings_path.stat().st_size if readings_path.exists() else 0
        verify = size_bytes <= MAX_VERIFIED_READINGS_BYTES or suspect_path.exists()
        with open_store(
            readings_path, identity, _read_generations(state), verify=verify
        ) as readings:
            suspect_path.unlink(missing_ok=True)
            readings.limit_log_size(READINGS_LOG_BYTES)
            for store in (state, readings):
                if read_identity(store) != identity:
                    store.write_or_defer_batch({IDENTITY_KEY: json.encode(identity)})
            try:
                yield Stores(state, readings)
            except CorruptStoreError:
                with suppress(OSError):
                    suspect_path.touch()
                raise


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
    try:
        with ExitStack() as cleanup:
            store = cleanup.enter_context(SqliteStore(path))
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
    rejoin as empty. After a crash at any step, the next start repeats the procedure.
    """
    kept_rows = {key: value for key, value in rows.items() if not key.startswith(b"host/")}
    kept_rows |= select_complete_versions(rows)
    prefix = time.strftime(f"{QUARANTINE_PREFIX}%Y%m%dT%H%M%SZ-", time.gmtime())
    quarantine_directory = Path(tempfile.mkdtemp(prefix=prefix, dir=path.parent))
    sync_path(shutil.copyfile(path, quarantine_directory / path.name))
    salvaged_path = quarantine_directory / "salvaged.sqlite"
    with SqliteStore(salvaged_path) as store:
        store.write_batch(kept_rows)
    for sidecar_path in path.parent.glob(f"{path.name}-*"):
        sidecar_path.rename(quarantine_directory / sidecar_path.name)
    sync_directory(quarantine_directory)
    salvaged_path.replace(path)
    sync_directory(path.parent)
    logger.error(
        "kept %d rows of %s; the original is in %s", len(kept_rows), path, quarantine_directory
    )
