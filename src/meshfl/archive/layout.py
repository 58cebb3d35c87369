"""The layout of a host's keys in its store, and offline access to them.

host/format                 DISK_FORMAT_VERSION
host/state/<sequence>       one group commit: distinct states, each with a bitmap of devices
host/seal                   the seal of the last clean stop
host/part/<hash>            an epoch record or one of its parts; deleted once unreferenced
host/part/model/<hash>      a model of a device's state; deleted once unreferenced
host/candidate/<hash>       a Candidate, by its record_hash; deleted once it is decided
host/model/<hash>           a saved version's model; never deleted
host/version/<number><id>   a saved version; never deleted
host/loss/<number><id>      that version's validation loss, if it has one
host/saved/<number><id>     that version's holders
host/saved/                 marks a store whose versions of releases up to 0.4 have got holders
host/unsaved                the versions not known to be saved; see meshfl.archive.save_ledger
host/salvaged               the head before a repair; see meshfl.archive.salvaged_head
host/named/<number><id>     further holders, which only releases up to 0.4 wrote
host/links/<index>          what a device knows of its field links; see meshfl.host.link_hints
host/index/...              see meshfl.archive.chain_index
"""

import sys
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache

import msgspec
from msgspec import Struct, msgpack
from pyroaring import BitMap

from meshfl.archive.holder_rule import Candidate
from meshfl.archive.save_ledger import UNSAVED_KEY, is_saved, read_pending_masks
from meshfl.archive.wire.messages import ArchivedVersion, VersionKey
from meshfl.consensus.seals import Seal
from meshfl.errors import CorruptStoreError, StorageError
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import (
    NO_EPOCH,
    Ballot,
    Epoch,
    Model,
    Version,
    compute_hash,
    decode_epoch,
    decode_epoch_record,
    open_model,
)
from meshfl.protocol.store import Store

DISK_FORMAT_VERSION = 1

STATE_PREFIX = b"host/state/"
PART_PREFIX = b"host/part/"
_FORMAT_KEY = b"host/format"
_FORMAT_VALUE = str(DISK_FORMAT_VERSION).encode()
_SEAL_KEY = b"host/seal"
MODEL_PREFIX = b"host/model/"
_DISPOSABLE_MODEL_PREFIX = PART_PREFIX + b"model/"
_VERSION_PREFIX = b"host/version/"
SAVED_PREFIX = b"host/saved/"
NAMED_PREFIX = b"host/named/"
INDEX_PREFIX = b"host/index/"
LINK_HINT_PREFIX = b"host/links/"
_LOSS_PREFIX = b"host/loss/"
_CANDIDATE_PREFIX = b"host/candidate/"
_COLUMN_PREFIXES = _VERSION_PREFIX, SAVED_PREFIX, NAMED_PREFIX, _LOSS_PREFIX
# Keys that stay valid without the device states, for example in a replacement store.
ARCHIVE_PREFIXES = (
    MODEL_PREFIX,
    _VERSION_PREFIX,
    SAVED_PREFIX,
    NAMED_PREFIX,
    _LOSS_PREFIX,
    _CANDIDATE_PREFIX,
    UNSAVED_KEY,
)
# Sorts after every result of build_version_name.
MAX_VERSION_NAME = b"\xff"


class StoredVersion(Struct, frozen=True):
    version: Version
    # Empty if a corruption lost them, or until a node has opened a store of release 0.4 or earlier.
    holders: tuple[str, ...]
    validation_loss: float | None = None
    # False until all holders are known to have fsynced it.
    is_acknowledged: bool = True

    @property
    def witnesses(self) -> tuple[str, ...]:
        """The holders, if the version is known to be saved."""
        return self.holders if self.is_acknowledged else ()


class _StateRow(Struct, frozen=True, array_like=True):
    devices: bytes
    head_hash: bytes
    is_empty: bool
    promised: Ballot
    accepted_ballot: Ballot
    accepted_hash: bytes | None
    cluster_id: str | None
    model_hashes: list[bytes]
    # Only releases up to 0.4 set it.
    first_unrestored_version: int | None = None
    rival_hash: bytes | None = None


def format_store(
    store: Store, devices: Iterable[int], epoch: Epoch, models: Sequence[bytes] = ()
) -> None:
    """Write the first epoch of a fleet generation to a store that holds no device state."""
    store.write_batch(list_first_rows(devices, epoch, models))


def list_first_rows(
    devices: Iterable[int], epoch: Epoch, models: Sequence[bytes] = ()
) -> dict[bytes, bytes]:
    state = DurableState(epoch, is_empty=False, models=frozenset(map(open_model, models)))
    blobs = list_blobs(state, {m.hash for m in state.models}) | {
        MODEL_PREFIX + m.hash: m.data for m in state.models
    }
    return blobs | encode_states(0, {state: list(devices)})


def list_versions(store: Store) -> list[StoredVersion]:
    """Return the versions whose model is in `store`, oldest first."""
    return read_version_page(store, b"", MAX_VERSION_NAME, sys.maxsize)


def read_version_page(
    store: Store,
    start_name: bytes,
    stop_name: bytes,
    row_count: int,
    *,
    cluster_id: str | None = None,
    descending: bool = False,
) -> list[StoredVersion]:
    """Return the first `row_count` versions of a half-open range of names.

    `cluster_id` matches the end of a name, so the caller must still compare it.
    """
    suffix = (cluster_id or "").encode()
    start, stop = _VERSION_PREFIX + start_name, _VERSION_PREFIX + stop_name
    rows = store.scan_range(start, stop, row_count, descending=descending, key_suffix=suffix)
    versions = {key.removeprefix(_VERSION_PREFIX): value for key, value in rows}
    if not versions:
        return []

    def read_column(prefix: bytes) -> dict[bytes, bytes]:
        start, stop = prefix + min(versions), prefix + max(versions) + b"\0"
        rows = store.scan_range(start, stop, sys.maxsize, key_suffix=suffix)
        return {key.removeprefix(prefix): value for key, value in rows}

    holders, losses = read_column(SAVED_PREFIX), read_column(_LOSS_PREFIX)
    pending_masks = read_pending_masks(store)
    return [
        StoredVersion(
            version := msgpack.decode(value, type=Version),
            decode_holders(holders[name]) if name in holders else (),
            msgpack.decode(losses[name], type=float) if name in losses else None,
            is_saved(version, pending_masks),
        )
        for name, value in versions.items()
    ]


def select_complete_versions(rows: Mapping[bytes, bytes]) -> dict[bytes, bytes]:
    """Return the archive rows of a damaged store, less those of versions that lost their model.

    The index then shows these versions as missing, and a replica pulls them again.
    """
    kept_prefixes = MODEL_PREFIX, _CANDIDATE_PREFIX, UNSAVED_KEY
    selected = {key: value for key, value in rows.items() if key.startswith(kept_prefixes)}
    if SAVED_PREFIX in rows:
        selected[SAVED_PREFIX] = rows[SAVED_PREFIX]
    for key, value in rows.items():
        if key.startswith(_VERSION_PREFIX) and (
            MODEL_PREFIX + msgpack.decode(value, type=Version).model_hash in rows
        ):
            keys = (prefix + key.removeprefix(_VERSION_PREFIX) for prefix in ARCHIVE_PREFIXES)
            selected.update((key, rows[key]) for key in keys if key in rows)
    return selected


def list_intact_versions(rows: Mapping[bytes, bytes]) -> Iterator[Version]:
    keys = (key for key in rows if key.startswith(_VERSION_PREFIX))
    return (msgpack.decode(rows[key], type=Version) for key in keys)


def list_intact_heads(rows: Mapping[bytes, bytes]) -> Iterator[tuple[bytes, bytes | None]]:
    """Yield the encoded head and rival of each state in a damaged store, oldest first."""

    def read_record(epoch_hash: bytes) -> bytes | None:
        encoded = rows.get(PART_PREFIX + epoch_hash, b"")
        return encoded if compute_hash(encoded) == epoch_hash else None

    for key in sorted(key for key in rows if key.startswith(STATE_PREFIX)):
        with suppress(msgspec.DecodeError):
            for row in msgpack.decode(rows[key], type=list[_StateRow]):
                if encoded_head := read_record(row.head_hash):
                    yield encoded_head, row.rival_hash and read_record(row.rival_hash)


def read_model(store: Store, model_hash: bytes) -> bytes | None:
    archived = store.read_value(MODEL_PREFIX + model_hash)
    return archived or store.read_value(_DISPOSABLE_MODEL_PREFIX + model_hash)


def list_candidates(store: Store) -> list[Candidate]:
    rows = store.scan_prefix(_CANDIDATE_PREFIX)
    return [msgpack.decode(value, type=Candidate) for _, value in rows]


def read_candidate_model(store: Store, model_hash: bytes) -> bytes | None:
    """Like read_model, but also search the candidates. A hash names a model in any outcome."""
    if model := read_model(store, model_hash):
        return model
    models = (c.model for c in list_candidates(store) if c.version.model_hash == model_hash)
    return next(filter(None, models), None)


def build_candidate_key(version: Version) -> bytes:
    return _CANDIDATE_PREFIX + version.record_hash


def read_newest_epoch(store: Store) -> Epoch:
    heads = {state.head for state in read_states(store)[0].values()}
    return max(heads, key=lambda head: head.number, default=NO_EPOCH)


def list_keys_after(store: Store, number: int) -> list[bytes]:
    """Return the keys of all device state, of the index, and of the versions above `number`."""
    prefixes = STATE_PREFIX, PART_PREFIX, INDEX_PREFIX
    keys = [key for prefix in prefixes for key, _ in store.scan_prefix(prefix)]
    for prefix in _COLUMN_PREFIXES:
        first_key = prefix + build_version_name(number + 1, "")
        keys += [key for key, _ in store.scan_prefix(prefix) if key >= first_key]
    versions = (candidate.version for candidate in list_candidates(store))
    return [_SEAL_KEY, *keys, *(build_candidate_key(v) for v in versions if v.version > number)]


def read_seal(store: Store) -> Seal | None:
    encoded = store.read_value(_SEAL_KEY)
    try:
        return None if encoded is None else msgpack.decode(encoded, type=Seal)
    except msgspec.DecodeError as error:
        raise CorruptStoreError(f"the store is corrupt: {error}") from error


def encode_seal(seal: Seal) -> dict[bytes, bytes]:
    return {_SEAL_KEY: msgpack.encode(seal)}


def build_state_key(sequence: int) -> bytes:
    return STATE_PREFIX + sequence.to_bytes(8)


def encode_states(sequence: int, groups: Mapping[DurableState, list[int]]) -> dict[bytes, bytes]:
    rows = [
        _StateRow(
            BitMap(devices).serialize(),
            state.head.hash,
            state.is_empty,
            state.promised,
            state.accepted_ballot,
            None if state.accepted is None else state.accepted.hash,
            state.cluster_id or state.counted_cluster_id,
            sorted(model.hash for model in state.models),
            None,
            None if state.rival is None else state.rival.hash,
        )
        for state, devices in groups.items()
    ]
    return {_FORMAT_KEY: _FORMAT_VALUE, build_state_key(sequence): msgpack.encode(rows)}


def list_blobs(state: DurableState, archived_hashes: Container[bytes]) -> dict[bytes, bytes]:
    """Return the immutable values, by key, that must be durable together with `state`."""
    blobs = {
        _DISPOSABLE_MODEL_PREFIX + model.hash: model.data
        for model in state.models
        if model.hash not in archived_hashes
    }
    for epoch in (state.head, state.accepted, state.rival):
        if epoch is not None:
            blobs[PART_PREFIX + epoch.hash] = epoch.encoded_record
            blobs[PART_PREFIX + epoch.record.roster_hash] = epoch.encoded_roster
            blobs[PART_PREFIX + epoch.record.partition_hash] = epoch.partition
            if epoch.member_table:
                blobs[PART_PREFIX + epoch.record.table_hash] = epoch.member_table
    return blobs


def build_version_name(number: int, cluster_id: str) -> bytes:
    """Return the end of a version's keys. Names sort as (number, cluster_id) does."""
    return number.to_bytes(8) + cluster_id.encode()


def build_version_key(number: int, cluster_id: str) -> bytes:
    return _VERSION_PREFIX + build_version_name(number, cluster_id)


def list_version_keys(number: int, cluster_id: str) -> list[bytes]:
    """Return the keys of a version, except that of its model."""
    return [prefix + build_version_name(number, cluster_id) for prefix in _COLUMN_PREFIXES]


def encode_version(archived: ArchivedVersion) -> dict[bytes, bytes]:
    name = build_version_name(*archived.key)
    rows = {
        MODEL_PREFIX + archived.version.model_hash: archived.model,
        _VERSION_PREFIX + name: msgpack.encode(archived.version),
    }
    if archived.validation_loss is not None:
        rows[_LOSS_PREFIX + name] = msgpack.encode(archived.validation_loss)
    if archived.holders:
        rows[SAVED_PREFIX + name] = encode_holders(archived.holders)
    return rows


def read_version(
    read_value: Callable[[bytes], bytes | None], key: VersionKey, *, includes_model: bool
) -> ArchivedVersion | None:
    """Return None if the version's record or its requested model is missing."""
    name = build_version_name(*key)
    if (encoded := read_value(_VERSION_PREFIX + name)) is None:
        return None
    version = msgpack.decode(encoded, type=Version)
    if (model := read_value(MODEL_PREFIX + version.model_hash) if includes_model else b"") is None:
        return None
    holders, loss = read_value(SAVED_PREFIX + name), read_value(_LOSS_PREFIX + name)
    return ArchivedVersion(
        version,
        decode_holders(holders) if holders else (),
        msgpack.decode(loss, type=float) if loss else None,
        model,
    )


def encode_holders(holders: tuple[str, ...]) -> bytes:
    return msgpack.encode(holders)


def decode_holders(value: bytes) -> tuple[str, ...]:
    return msgpack.decode(value, type=tuple[str, ...])


def read_states(store: Store) -> tuple[dict[int, DurableState], list[int]]:
    """Return each device's newest state, and the sequence numbers of the group commits."""
    stored_format = store.read_value(_FORMAT_KEY)
    if stored_format not in (None, _FORMAT_VALUE):
        raise StorageError(
            f"disk format {stored_format!r} is not supported; expected {DISK_FORMAT_VERSION}"
        )

    @cache
    def load_epoch(epoch_hash: bytes) -> Epoch:
        encoded = _read_blob(store, PART_PREFIX + epoch_hash)
        record = decode_epoch_record(encoded)
        roster = _read_blob(store, PART_PREFIX + record.roster_hash)
        partition = _read_blob(store, PART_PREFIX + record.partition_hash)
        table = record.table_hash and _read_blob(store, PART_PREFIX + record.table_hash)
        epoch = decode_epoch(encoded, roster, partition, table)
        if epoch is None or epoch.hash != epoch_hash:
            raise CorruptStoreError(
                f"the store is corrupt: epoch {epoch_hash.hex()} has another hash"
            )
        return epoch

    @cache
    def load_model(model_hash: bytes) -> Model:
        archived = store.read_value(MODEL_PREFIX + model_hash)
        return open_model(archived or _read_blob(store, _DISPOSABLE_MODEL_PREFIX + model_hash))

    states: dict[int, DurableState] = {}
    sequences = []
    try:
        for key, value in list(store.scan_prefix(STATE_PREFIX)):
            sequences.append(int.from_bytes(key.removeprefix(STATE_PREFIX)))
            for row in msgpack.decode(value, type=list[_StateRow]):
                state = DurableState(
                    load_epoch(row.head_hash),
                    row.is_empty,
                    row.promised,
                    row.accepted_ballot,
                    None if row.accepted_hash is None else load_epoch(row.accepted_hash),
                    row.cluster_id,
                    frozenset(map(load_model, row.model_hashes)),
                    rival=None if row.rival_hash is None else load_epoch(row.rival_hash),
                )
                states.update(dict.fromkeys(BitMap.deserialize(row.devices), state))
    except (msgspec.DecodeError, ValueError) as error:
        raise CorruptStoreError(f"the store is corrupt: {error}") from error
    return states, sequences


def _read_blob(store: Store, key: bytes) -> bytes:
    value = store.read_value(key)
    if value is None:
        raise CorruptStoreError(f"the store is corrupt: key {key!r} is missing")
    return value
