"""Reads the data directories that survived the loss of a quorum, and converts them."""

import math
import resource
import tempfile
from collections.abc import Container, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from msgspec import json, msgpack
from pyroaring import BitMap

from meshfl.admin.registry import OperatorState, Registry, SourceEpoch
from meshfl.admin.replay import add_current_revocations, adopt_changes
from meshfl.archive import layout
from meshfl.archive.chain_index import build_final_round_rows, read_final_rounds
from meshfl.archive.holder_rule import find_ancestor
from meshfl.archive.salvaged_head import read_newest_head
from meshfl.archive.save_ledger import SaveLedger
from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.errors import CorruptStoreError, InputError, ProtocolError
from meshfl.node.branch_revocations import BranchRevocation, list_discarded_revocations
from meshfl.node.changes import get_term, list_chain_hashes, open_change
from meshfl.node.config import DATA_DIRECTORY, OPERATOR_DIRECTORY
from meshfl.node.storage.change_store import (
    build_replacement_batch,
    build_revocation_rows,
    read_branch_revocations,
    read_stored_changes,
    read_stored_enrollments,
)
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.member_table import UNLABELED
from meshfl.protocol.records import NO_EPOCH, Epoch
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.store import Store
from meshfl.storage.data_directory import (
    GENERATIONS_KEY,
    READINGS_FILE,
    STATE_FILE,
    Identity,
    open_store,
    read_identity,
    write_identity,
)
from meshfl.storage.files import lock_directory
from meshfl.storage.store import SqliteStore

# Followed by a fleet_id: the protocol state of that generation, which no node reads again.
RETIRED_KEY_PREFIX = b"retired/"


@dataclass(frozen=True)
class Survivor:
    node: str
    data_directory: Path
    # Whether the operator named the directory.
    is_explicit: bool
    # By file name. The stores differ in fleet_id after an interrupted conversion.
    identities: dict[str, Identity]
    epoch: Epoch
    # Version number and model, by cluster identifier.
    newest_models: dict[str, tuple[int, bytes]]
    # The records of other chains that its devices know, with the number of the common ancestor.
    rivals: dict[Epoch, int]
    # The version numbers of its undecided candidates.
    candidate_versions: list[int]
    # By partition hash and cluster identifier, the devices whose stored state names both.
    members: dict[tuple[bytes, str], BitMap]
    # It is newer than `epoch` if a corruption has destroyed device states, and has no parts.
    newest_head: Epoch = NO_EPOCH
    # Higher versions are on a superseded or undecided chain.
    max_version: float = math.inf

    @property
    def is_used(self) -> bool:
        """False for the copy that `init` left behind, also once a recovery has emptied it."""
        return self.epoch.number > 0 or (self.epoch.number < 0 and READINGS_FILE in self.identities)

    @property
    def fleet_id(self) -> str:
        """That of STATE_FILE, if it has an owner."""
        return next(iter(self.identities.values())).fleet_id


def read_survivors(
    operator: OperatorState,
    fleet_ids: Container[str],
    data_directories: Sequence[Path],
    locks: ExitStack,
    *,
    with_defaults: bool = True,
) -> Iterator[Survivor]:
    """Lock and read `data_directories`, then the other nodes' default data directories."""
    # A node trusts the changes in its store, and the conversion writes these there.
    for sequence, signed_change in enumerate(operator.registry.changes):
        try:
            open_change(signed_change, operator.authority.verify_signature)
        except ProtocolError as error:
            raise InputError(
                f"signed change {sequence} in {OPERATOR_DIRECTORY}/ is damaged ({error}); "
                "restore that directory from a backup"
            ) from None
    # Each lock holds a file descriptor.
    with suppress(ValueError):
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    candidates: dict[Path, str | None] = {path.resolve(): None for path in data_directories}
    for entry in operator.entries if with_defaults else ():
        path = Path(entry.config).with_name(DATA_DIRECTORY)
        if list_store_files(path):
            candidates.setdefault(path.resolve(), entry.name)
    paths: dict[str | None, Path] = {}
    for path, default_node in candidates.items():
        if not list_store_files(path):
            raise InputError(f"{path} has no {STATE_FILE}; pass a node's data directory")
        locks.enter_context(lock_directory(path))
        if default_node in paths:
            continue
        survivor = read_survivor(path, fleet_ids, is_explicit=default_node is None)
        if survivor is None:
            continue
        if paths.setdefault(survivor.node, path) != path:
            raise InputError(
                f"{paths[survivor.node]} and {path} both belong to {survivor.node}; "
                "pass only the newer one"
            )
        yield survivor


def list_store_files(data_directory: Path) -> list[str]:
    return [name for name in (STATE_FILE, READINGS_FILE) if (data_directory / name).is_file()]


def read_identities(data_directory: Path, fleet_ids: Container[str]) -> dict[str, Identity]:
    identities = {}
    for file_name in list_store_files(data_directory):
        with open_snapshot(data_directory, file_name) as store:
            identity = read_identity(store)
        if identity is None:
            continue
        if identity.fleet_id not in fleet_ids:
            raise InputError(
                f"{data_directory} belongs to another fleet ({identity.fleet_id}); "
                "pass the --state directory of that fleet"
            )
        identities[file_name] = Identity(identity.fleet_id, identity.node)
    return identities


def read_survivor(path: Path, fleet_ids: Container[str], *, is_explicit: bool) -> Survivor | None:
    """Return None for a default directory without an owner; a node treats that as blank."""
    identities = read_identities(path, fleet_ids)
    if not identities:
        if is_explicit:
            raise InputError(f"{path} is too damaged to name its node; omit this --data-dir")
        return None
    epoch, models, rivals, numbers, members = NO_EPOCH, {}, {}, [], {}
    head = NO_EPOCH
    if (path / STATE_FILE).is_file():
        with open_snapshot(path) as store:
            # A damaged store can still supply models.
            with suppress(CorruptStoreError):
                epoch = layout.read_newest_epoch(store)
                rivals, members = read_rivals(store), read_members(store)
            models, head = read_newest_models(store, epoch), read_newest_head(store)
            numbers = sorted({c.version.version for c in layout.list_candidates(store)})
    node = next(iter(identities.values())).node
    return Survivor(
        node, path, is_explicit, identities, epoch, models, rivals, numbers, members, head
    )


def read_rivals(store: Store) -> dict[Epoch, int]:
    rivals: dict[Epoch, int] = {}
    for state in set(layout.read_states(store)[0].values()):
        if state.rival is not None:
            number = state.head.record.lineage.find_common_number(state.rival.record.lineage)
            rivals[state.rival] = min(number, rivals.get(state.rival, number))
    return rivals


def read_members(store: Store) -> dict[tuple[bytes, str], BitMap]:
    members: dict[tuple[bytes, str], BitMap] = {}
    for index, state in layout.read_states(store)[0].items():
        if state.cluster_id is not None:
            key = state.head.record.partition_hash, state.cluster_id
            members.setdefault(key, BitMap()).add(index)
    return members


def list_reported_members(survivors: Sequence[Survivor], epoch: Epoch) -> dict[int, BitMap]:
    """Return, by cluster index, the unlabeled devices of `epoch` whose disk names the cluster."""
    unlabeled = BitMap(index for index in epoch.roster if epoch.get_label(index) in UNLABELED)
    keys = ((epoch.record.partition_hash, entry.head.cluster_id) for entry in epoch.record.clusters)
    return {
        index: BitMap().union(*(s.members.get(key, BitMap()) for s in survivors)) & unlabeled
        for index, key in enumerate(keys)
    }


def limit_models(survivor: Survivor, max_version: int | None) -> Survivor:
    """Return `survivor` with its newest models up to `max_version`, unless that is None."""
    if max_version is None or max_version >= survivor.max_version:
        return survivor
    if not survivor.newest_models:
        return replace(survivor, max_version=max_version)
    with open_snapshot(survivor.data_directory) as store:
        models = read_newest_models(store, survivor.epoch, max_version)
    return replace(survivor, newest_models=models, max_version=max_version)


def read_newest_models(
    store: Store, epoch: Epoch, max_version: float = math.inf
) -> dict[str, tuple[int, bytes]]:
    versions = [stored.version for stored in layout.list_versions(store)]
    versions += [entry.head for entry in epoch.record.clusters]
    models = {}
    for version in sorted(versions, key=lambda version: -version.version):
        if version.cluster_id in models or version.version > max_version:
            continue
        if model := layout.read_model(store, version.model_hash):
            models[version.cluster_id] = version.version, model
    return models


def find_saved_model(survivors: Sequence[Survivor], cluster_id: str, version: int) -> bytes | None:
    # A higher version than a survivor's newest one is superseded.
    holders = [s for s in survivors if s.newest_models.get(cluster_id, (0,))[0] >= version]
    for survivor, store in open_state_stores(holders):
        if (newest := survivor.newest_models.get(cluster_id)) and newest[0] == version:
            return newest[1]
        for stored in layout.list_versions(store):
            is_requested = (stored.version.cluster_id, stored.version.version) == (
                cluster_id,
                version,
            )
            if is_requested and (model := layout.read_model(store, stored.version.model_hash)):
                return model
    return None


def adopt_surviving_changes(
    operator: OperatorState, survivors: Sequence[Survivor], *, allows_missing: bool = False
) -> None:
    """The state directory may be older than the disks. The caller saves the registry."""

    def find_bodies(_: object) -> Iterator[bytes]:
        for _, store in open_state_stores(survivors):
            yield from read_stored_enrollments(store)

    registry, adopted = operator.registry, list(operator.registry.changes)
    revocations: list[BranchRevocation] = []
    for survivor, store in open_state_stores(survivors):
        stored = read_stored_changes(store)
        revocations += read_branch_revocations(store)
        count = min(len(stored), len(adopted))
        if stored[:count] == adopted[:count] or list_chain_hashes(
            stored[:count]
        ) == list_chain_hashes(adopted[:count]):
            adopted += stored[count:]
        elif get_term(stored) >= get_term(adopted):
            raise InputError(
                f"the signed changes in {survivor.data_directory} conflict with those of this copy "
                "of the state directory; recover with the copy that issued them, or move that "
                "directory aside and convert it later with --rejoin"
            )
        else:
            revocations += list_discarded_revocations(stored, adopted)
    if further := adopted[len(registry.changes) :]:
        adopt_changes(operator, further, find_bodies, allows_missing=allows_missing)
    add_current_revocations(operator, revocations)


def open_state_stores(survivors: Sequence[Survivor]) -> Iterator[tuple[Survivor, Store]]:
    for survivor in survivors:
        if STATE_FILE in survivor.identities:
            with open_snapshot(survivor.data_directory) as store:
                yield survivor, store


def list_devices(
    operator: OperatorState, survivors: Sequence[Survivor]
) -> dict[str, list[DeviceSpec]]:
    """Return each survivor's devices, after all enrollments and revocations."""
    change_log = operator.registry.build_change_log()
    names = {survivor.node for survivor in survivors}
    return {
        record.config.name: change_log.apply_to_specs(
            record.config.name, msgpack.decode(record.initial_specs, type=list[DeviceSpec])
        )
        for record in operator.registry.nodes
        if record.config.name in names
    }


def convert_directory(
    survivor: Survivor,
    fleet_ids: Sequence[str],
    registry: Registry,
    devices: Sequence[DeviceSpec],
    voters: Sequence[int] = (),
    epoch: Epoch = NO_EPOCH,
    models: Sequence[bytes] = (),
) -> None:
    """Give the stores to the last of `fleet_ids`. `devices` other than `voters` become empty.

    A readings store that stayed on the device is converted by the node, from GENERATIONS_KEY.
    """
    identity, signed_changes = Identity(fleet_ids[-1], survivor.node), registry.changes
    for file_name in dict.fromkeys([STATE_FILE, *survivor.identities]):
        previous = survivor.identities.get(file_name)
        if previous == identity:
            continue
        rows = build_rows(identity, voters if file_name == STATE_FILE else (), epoch, models)
        if file_name == STATE_FILE:
            rows[GENERATIONS_KEY] = json.encode(fleet_ids[:-1])
        with open_store(survivor.data_directory / file_name, previous or identity) as store:
            batch = retire_protocol_state(store, (previous or identity).fleet_id)
            if file_name == STATE_FILE:
                batch |= build_final_round_rows(find_unlisted_rounds(survivor, store, epoch))
                for source in (g.source for g in registry.generations if g.source):
                    if previous is not None and source.fleet_id == previous.fleet_id:
                        batch |= promote_candidates(store, source, {d.device_id for d in devices})
                batch |= build_replacement_batch(store, signed_changes)
                batch |= build_revocation_rows(registry.branch_revocations.values())
                if (stored := read_stored_changes(store)) != signed_changes[: len(stored)]:
                    discarded = list_discarded_revocations(stored, signed_changes)
                    batch |= build_revocation_rows(discarded)
            store.write_batch(batch | rows)


def promote_candidates(
    store: Store, source: SourceEpoch, device_ids: Container[str]
) -> dict[bytes, bytes | None]:
    """Return the batch that saves the candidates whose commit `source` proves.

    The next generation lacks the lineage of `source`, and so could not decide them. They count as
    acknowledged only by the holders among `device_ids`, the devices of the store's node.
    """
    batch: dict[bytes, bytes | None] = {}
    ledger = SaveLedger(store, batch, device_ids)
    for candidate in layout.list_candidates(store):
        version = candidate.version
        record = find_ancestor(candidate, source.number, source.lineage)
        if record and (model := layout.read_candidate_model(store, version.model_hash)):
            archived = ArchivedVersion(version, record.holders, record.validation_loss, model)
            batch |= {**layout.encode_version(archived), layout.build_candidate_key(version): None}
            ledger.add_unsaved_version(version, record.holders)
    return batch


def find_unlisted_rounds(survivor: Survivor, store: Store, first_epoch: Epoch) -> dict[str, int]:
    """Return, by former cluster, the last round that `store` knows of and `first_epoch` lacks."""
    record, listed = survivor.epoch.record, dict(first_epoch.record.final_rounds)
    heads = (entry.head for entry in record.clusters if entry.head.version <= survivor.max_version)
    rounds = [*read_final_rounds(store).items(), *((head.cluster_id, head.round) for head in heads)]
    if record.number <= survivor.max_version:
        rounds += record.final_rounds
    return {
        cluster_id: last_round
        for cluster_id, last_round in sorted(rounds)
        if last_round > listed.get(cluster_id, 0)
    }


def build_rows(
    identity: Identity, voters: Sequence[int], epoch: Epoch, models: Sequence[bytes]
) -> dict[bytes, bytes]:
    """Return the rows of a newly formatted store, so that one transaction can write them all."""
    with (
        tempfile.TemporaryDirectory(prefix="meshfl-") as directory,
        SqliteStore(Path(directory, STATE_FILE)) as store,
    ):
        write_identity(store, identity)
        if voters:
            layout.format_store(store, voters, epoch, models)
        return dict(store.scan_prefix(b""))


def retire_protocol_state(store: Store, fleet_id: str) -> dict[bytes, bytes | None]:
    """Return the batch that renames the host's keys, except those of versions and models."""
    batch: dict[bytes, bytes | None] = {}
    for key, value in store.scan_prefix(b"host/"):
        if not key.startswith(layout.ARCHIVE_PREFIXES):
            batch[key] = None
            batch[RETIRED_KEY_PREFIX + fleet_id.encode() + b"/" + key] = value
    return batch
