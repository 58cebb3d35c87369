"""The operator's record of what was provisioned. No node reads it."""

import os
import threading
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any, Literal

from msgspec import Raw, Struct, json, msgpack
from msgspec.structs import replace

from meshfl.admin.authority import (
    DEFAULT_VALIDITY_DAYS,
    Authority,
    decode_authorities,
    encode_private_key,
    encode_public_key,
    generate_key,
)
from meshfl.admin.tokens import generate_token
from meshfl.admin.transaction import FileTransaction, complete_transaction
from meshfl.client.inspection import DeviceNames
from meshfl.client.status import format_names
from meshfl.errors import InputError
from meshfl.node import config as files
from meshfl.node.addresses import parse_address
from meshfl.node.agreed_settings import (
    FIXED_SETTINGS,
    select_fixed_settings,
    select_shared_settings,
)
from meshfl.node.authority_files import read_history
from meshfl.node.branch_revocations import BranchRevocation, is_revoking
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import AuthorityChange, get_term, open_change, skip_verification
from meshfl.node.config import EncodedProvisioning, NodeConfig, NodeEntry, decode_file
from meshfl.node.credentials import KEY_SERIAL_BITS
from meshfl.node.enrollments import open_body
from meshfl.node.ratings import decode_ratings
from meshfl.protocol.lineage import Lineage
from meshfl.protocol.records import Version
from meshfl.protocol.regions import ONLY_REGION, Region
from meshfl.storage.files import (
    PRIVATE_FILE_MODE,
    create_file,
    lock_directory,
    sync_directory,
    write_file,
    write_files,
)

AUTHORITY_KEY_FILE = "ca.key"
REGISTRY_FILE = "registry.msgpack"
# The names of the regions, if the fleet has several. Each has its own REGISTRY_FILE.
REGION_LIST_FILE = "regions.json"
# The nodes that can be enrolled in one of several regions, and in all of them.
NODE_BLOCK_SIZE = 1_000_000
MAX_NODE_COUNT = 2_000_000_000
# A command publishes its regions in threads, and they share nodes.json.
_NODE_LIST_LOCK = threading.Lock()


class OutdatedAuthorityError(InputError):
    def __init__(self) -> None:
        super().__init__(
            "this copy of the state directory lacks the key from the last `meshfl ca rotate`, so "
            f"nothing was changed; copy operator/{AUTHORITY_KEY_FILE}, "
            f"operator/{files.AUTHORITIES_FILE} and ca.crt from the one that ran that command, and "
            "run `meshfl device publish`"
        )


class NodeRecord(Struct, kw_only=True):
    config: NodeConfig
    # A node without devices is revoked, and absent from nodes.json.
    entry: NodeEntry
    # Half-open range of the indexes that `init` placed on the node, and their encoded specs.
    initial_devices: tuple[int, int]
    initial_specs: Raw
    enrolled_devices: list[int] = []
    # Empty if release 0.2 created the node in another copy of the state directory.
    public_key: bytes = b""
    # The NodeCertificate.key_serial of `public_key`.
    serial: int = 0
    # The `config`, `entry` and `public_key` before each replacement, in case it is discarded.
    predecessors: list[tuple[NodeConfig, NodeEntry, bytes]] = []
    # The content of RATINGS_FILE.
    ratings_kw: dict[str, float] = {}
    # Those of `init`, as in EncodedProvisioning.
    initial_border_links: Raw = Raw(msgpack.encode([]))
    # The index that the certificates of a node from an EnrollmentRange grant.
    certified_index: int | None = None

    @property
    def certified_devices(self) -> tuple[int, int]:
        index = self.certified_index
        return self.initial_devices if index is None else (index, index + 1)

    def save_predecessor(self) -> None:
        self.predecessors.append((self.config, self.entry, self.public_key))


class SourceEpoch(Struct, frozen=True):
    """The epoch that a recovery continued. Any conflicting chain of its fleet_id is superseded."""

    fleet_id: str
    number: int
    lineage: Lineage
    heads: tuple[Version, ...] = ()
    # By cluster identifier, the target versions of the rollbacks still pending, newest first.
    rollback_versions: dict[str, tuple[int, ...]] = {}


class Generation(Struct, frozen=True, omit_defaults=True):
    fleet_id: str
    # In a copy that adopted the generation from the fleet, any of its epochs.
    first_epoch: int
    source: SourceEpoch | None = None


class Registry(Struct, kw_only=True):
    format_version: Literal[1] = 1
    # By index; None for a revoked device, whose index is never reused.
    device_ids: list[str | None]
    # By ascending number.
    nodes: list[NodeRecord]
    # Signed changes, by sequence number.
    changes: list[bytes] = []
    last_serial: int = 0
    # As in EncodedProvisioning.
    first_roster: bytes | None = None
    # Read them with meshfl.admin.generations.read_generations.
    generations: list[Generation] = []
    # By key.
    branch_revocations: dict[int, BranchRevocation] = {}
    # By device index, the signed bodies of each EnrollmentRange; and those that no node has stored.
    enrollments: dict[int, bytes] = {}
    unpublished_enrollments: list[int] = []
    region: Region = ONLY_REGION
    # The nodes that `init` created in all regions; 0 for the only region.
    fleet_node_count: int = 0
    # The number of the newest authority for which a rotation has queued all nodes' certificates.
    certified_authority: int = 0
    # The chain hashes of the changes at which `meshfl fleet set` has seen a refusal.
    refused_changes: list[bytes] = []

    def get_node(self, number: int) -> NodeRecord:
        record = self.find_node(number)
        assert record is not None, f"the region has no node {number}"
        return record

    def find_node(self, number: int) -> NodeRecord | None:
        index = bisect_left(self.nodes, number, key=_get_node_number)
        return next(
            (r for r in self.nodes[index : index + 1] if _get_node_number(r) == number), None
        )

    def compute_next_node_number(self) -> int:
        """Each region has its own block of new numbers, which keeps the nodes' names unique."""
        block_size = min(NODE_BLOCK_SIZE, MAX_NODE_COUNT // len(self.region.names))
        first_number = self.fleet_node_count + self.region.number * block_size
        number = max(first_number, _get_node_number(self.nodes[-1]) + 1)
        if self.region.name and number >= first_number + block_size:
            raise InputError(
                f"the region {self.region.name!r} has used its {block_size:,} new nodes"
            )
        return number

    def add_branch_revocations(self, revocations: Iterable[BranchRevocation]) -> None:
        for revocation in revocations:
            change = open_change(revocation.signed_change, skip_verification)
            if is_revoking(change):
                self.branch_revocations.setdefault(revocation.compute_key(), revocation)
            serials = (getattr(change, name, 0) for name in ("minimum_serial", "incarnation"))
            self.last_serial = max(self.last_serial, *serials)

    def update_settings(self, values: Mapping[str, Any]) -> None:
        """Set `values` in the configuration of all present and future nodes."""
        if (first := self.nodes[0].config.settings) != replace(first, **values):
            for record in self.nodes:
                settings = replace(record.config.settings, **values)
                record.config = replace(record.config, settings=settings)

    def adopt_edited_settings(self, shared_settings: Mapping[str, Any]) -> None:
        """Follow a node's editable settings, without which its peers would refuse new nodes."""
        names = shared_settings.keys() & select_shared_settings(self.nodes[0].config.settings)
        names -= {"fleet_id", *FIXED_SETTINGS}
        self.update_settings({name: shared_settings[name] for name in names})
        if (transport := shared_settings.get("transport")) not in (
            None,
            self.nodes[0].config.transport,
        ):
            for record in self.nodes:
                record.config = replace(record.config, transport=files.TransportName(transport))

    def count_initial_devices(self) -> int:
        return max(record.initial_devices[1] for record in self.nodes)

    def allocate_serial(self) -> int:
        self.last_serial += 1
        return self.last_serial

    def get_initial_devices(self, node_names: Iterable[str]) -> dict[str, tuple[int, int]]:
        return {
            name: self.get_node(files.parse_node_number(name)).certified_devices
            for name in node_names
        }

    def map_device_hosts(self) -> dict[int, NodeRecord]:
        """Return the node of each device index, revoked or not."""
        return {
            index: record
            for record in self.nodes
            for index in (*range(*record.initial_devices), *record.enrolled_devices)
        }

    def get_term(self) -> int:
        return get_term(self.changes)

    def list_authority_changes(self) -> list[AuthorityChange]:
        changes = (open_change(signed_change, skip_verification) for signed_change in self.changes)
        return [change for change in changes if isinstance(change, AuthorityChange)]

    def build_change_log(self) -> ChangeLog:
        change_log = ChangeLog(skip_verification)
        for signed_change in self.changes:
            change_log.add_change(signed_change)
        for revocation in self.branch_revocations.values():
            change_log.add_branch_revocation(revocation)
        for signed_body in self.enrollments.values():
            change_log.add_enrollment(open_body(signed_body, skip_verification))
        change_log.provisioned_devices = {r.entry.name: r.certified_devices for r in self.nodes}
        return change_log


@dataclass
class OperatorState:
    """The operator's side of one region of a state directory."""

    state_directory: Path
    authority: Authority
    registry: Registry
    # If set, this state's files are written with its next `commit`.
    transaction: "OperatorTransaction | None" = None
    # The `entries` that were read from disk, until the registry has caught up with a majority.
    unchecked_entries: list[NodeEntry] | None = None
    # The Registry.last_serial on disk: the Unix microseconds of the command that saved it.
    saved_serial: int = 0

    @property
    def entries(self) -> list[NodeEntry]:
        return [record.entry for record in self.registry.nodes if record.entry.device_count]

    @property
    def registry_path(self) -> Path:
        return get_registry_path(self.state_directory, self.registry.region.name)

    def list_foreign_entries(self) -> list[NodeEntry]:
        """Return the nodes of the other regions, as the transaction would leave them."""
        directory, region = self.state_directory, self.registry.region
        pending = self.transaction.states if self.transaction else {}
        entries = [
            e for n, state in pending.items() if n != region.name for e in state._merge_entries()
        ]
        saved_names = set(region.names) - {region.name, *pending}
        if saved_names and files.is_provisioned(directory):
            return entries + [e for e in files.read_node_list(directory) if e.region in saved_names]
        records = (r for name in saved_names for r in read_registry(directory, name).nodes)
        return entries + [record.entry for record in records if record.entry.device_count]

    def adopt_newer_ratings(self) -> None:
        """No change has ratings, so a restored registry follows the valid files that are newer."""
        for record in self.registry.nodes:
            path = record.entry.config.removesuffix(files.CONFIG_FILE) + files.RATINGS_FILE
            with suppress(OSError, InputError):
                if os.stat(path).st_mtime_ns // 1000 > self.saved_serial:
                    record.ratings_kw = decode_file(Path(path), decode_ratings)

    def save_registry(self) -> None:
        if self.transaction:
            self.transaction.states[self.registry.region.name] = self
            return
        write_file(self.registry_path, msgpack.encode(self.registry), PRIVATE_FILE_MODE)
        sync_directory(self.registry_path.parent)
        with _NODE_LIST_LOCK:
            if self.is_listed():
                _touch_node_list(self.state_directory)
            else:
                files.write_node_list(self.state_directory, self.list_fleet_entries())
                sync_directory(self.state_directory)

    def save_files(self, contents: Iterable[tuple[Path, bytes]]) -> None:
        if self.transaction is None:
            write_files(contents)
            return
        for path, content in contents:
            self.transaction.stage_file(path, content)

    def list_fleet_entries(self) -> list[NodeEntry]:
        """Return the content of nodes.json."""
        entries = [*self._merge_entries(), *self.list_foreign_entries()]
        return sorted(entries, key=lambda entry: files.parse_node_number(entry.name))

    def list_saved_entries(self) -> list[NodeEntry]:
        """Return this region's part of nodes.json, which is empty if that is unreadable."""
        with suppress(InputError):
            entries = files.read_node_list(self.state_directory)
            return [entry for entry in entries if entry.region == self.registry.region.name]
        return []

    def _merge_entries(self) -> list[NodeEntry]:
        """A restored registry is older than nodes.json, so it replaces only what has changed."""
        if self.unchecked_entries is None or not (saved_entries := self.list_saved_entries()):
            return self.entries
        former, present = set(self.unchecked_entries), set(self.entries)
        changed_names = {entry.name for entry in former ^ present}
        return [*(e for e in saved_entries if e.name not in changed_names), *(present - former)]

    def is_listed(self) -> bool:
        """Return whether nodes.json has exactly the entries of this region, one of several."""
        with suppress(InputError):
            if name := self.registry.region.name:
                groups = decode_file(self.state_directory / files.NODE_LIST_FILE, _group_node_list)
                return groups.get(name, []) == self.entries
        return False


class OperatorTransaction(FileTransaction):
    """Also saves the registries of its states, and nodes.json."""

    def __init__(self, state_directory: Path) -> None:
        super().__init__(state_directory)
        # By region, those whose `save_registry` was called since the last commit.
        self.states: dict[str, OperatorState] = {}

    def commit(self) -> None:
        states = list(self.states.values())
        for state in states:
            self.stage_file(state.registry_path, msgpack.encode(state.registry), PRIVATE_FILE_MODE)
        if not (is_listed := all(state.is_listed() for state in states)):
            content = files.encode_node_list(states[0].list_fleet_entries())
            self.stage_file(states[0].state_directory / files.NODE_LIST_FILE, content)
        super().commit()
        self.states.clear()
        if states and is_listed:
            _touch_node_list(states[0].state_directory)


def _touch_node_list(state_directory: Path) -> None:
    """A dashboard reloads the registry and the CA when this file changes."""
    os.utime(state_directory / files.NODE_LIST_FILE)


@lru_cache(maxsize=1)
def _group_node_list(content: bytes) -> dict[str, list[NodeEntry]]:
    """Return the entries of nodes.json by region. A command saves each region in turn."""
    groups = defaultdict(list)
    for entry in json.decode(content, type=list[NodeEntry]):
        groups[entry.region].append(entry)
    return groups


def _get_node_number(record: NodeRecord) -> int:
    return files.parse_node_number(record.entry.name)


def write_node_directory(
    authority: Authority, directory: Path, record: NodeRecord, provisioning: EncodedProvisioning
) -> None:
    """Write a node's configuration and a new, certified key. The caller syncs them."""
    fixed_settings = select_fixed_settings(record.config.settings)
    provisioning = replace(provisioning, fixed_settings=fixed_settings)
    key = generate_key()
    record.public_key = encode_public_key(key)
    directory.mkdir(exist_ok=True)
    create_file(directory / files.KEY_FILE, encode_private_key(key), PRIVATE_FILE_MODE)
    create_file(directory / files.WRITE_TOKEN_FILE, generate_token(), PRIVATE_FILE_MODE)
    create_file(directory / files.CERTIFICATE_FILE, issue_certificate(authority, record))
    create_file(directory / files.CA_CERTIFICATE_FILE, authority.history.encode_trusted())
    if authority.history.successors:
        create_file(directory / files.AUTHORITIES_FILE, json.encode(authority.history))
    create_file(directory / files.PROVISIONING_FILE, msgpack.encode(provisioning))
    create_file(directory / files.CONFIG_FILE, files.encode_config(record.config))
    if record.ratings_kw:
        create_file(directory / files.RATINGS_FILE, json.encode(record.ratings_kw))


def issue_certificate(
    authority: Authority,
    record: NodeRecord,
    validity_days: float = DEFAULT_VALIDITY_DAYS,
    renewal_serial: int = 0,
) -> bytes:
    return authority.issue_certificate(
        record.config.name,
        record.public_key,
        serial=renewal_serial << KEY_SERIAL_BITS | record.serial,
        devices=range(*record.certified_devices),
        host=parse_address(record.entry.mesh_address).host,
        validity_days=validity_days,
    )


def get_registry_path(state_directory: Path, region_name: str) -> Path:
    file_name = files.format_region_file(REGISTRY_FILE, region_name)
    return state_directory / files.OPERATOR_DIRECTORY / file_name


def list_region_names(state_directory: Path) -> list[str]:
    """The only region of a fleet has the empty name."""
    path = state_directory / files.OPERATOR_DIRECTORY / REGION_LIST_FILE
    return decode_file(path, json.Decoder(list[str]).decode) if path.exists() else [""]


def list_active_regions(state_directory: Path) -> list[str]:
    """Return the regions that have a device left, or all if none has."""
    names = list_region_names(state_directory)
    if len(names) == 1:
        return names
    return [n for n in names if any(read_device_names(state_directory, n).device_ids)] or names


def select_regions(state_directory: Path, region_name: str | None) -> list[str]:
    """Return the region of --region, or else all."""
    names = list_region_names(state_directory)
    if region_name is None or region_name in names:
        return names if region_name is None else [region_name]
    problem = f"has no region {region_name!r}" if region_name else "has several regions"
    choices = f"one of {format_names(list(map(repr, names)))}" if any(names) else "no name"
    raise InputError(f"{state_directory} {problem}; pass {choices} with --region")


def read_registry(state_directory: Path, region_name: str = "") -> Registry:
    [name] = select_regions(state_directory, region_name)
    return decode_file(get_registry_path(state_directory, name), msgpack.Decoder(Registry).decode)


class _DeviceList(Struct):
    device_ids: list[str | None]
    nodes: list[Raw]


def read_device_names(state_directory: Path, region_name: str) -> DeviceNames:
    """Return the fleet_id and Registry.device_ids, without decoding more than one node."""

    def decode_names(content: bytes) -> DeviceNames:
        registry = msgpack.decode(content, type=_DeviceList)
        first_node = msgpack.decode(registry.nodes[0], type=NodeRecord)
        return DeviceNames(first_node.config.settings.fleet_id, registry.device_ids)

    [name] = select_regions(state_directory, region_name)
    return decode_file(get_registry_path(state_directory, name), decode_names)


def _adopt_edited_config(registry: Registry) -> None:
    """Follow the edits of node.toml without which new nodes could not connect."""
    paths = (Path(record.entry.config) for record in registry.nodes if record.entry.device_count)
    # The operator may have moved the files to their nodes.
    with suppress(InputError, StopIteration):
        config = files.read_config(next(filter(Path.exists, paths)))
        registry.adopt_edited_settings(
            select_shared_settings(config.settings) | {"transport": config.transport}
        )


@contextmanager
def open_operator_state(state_directory: Path, region_name: str = "") -> Iterator[OperatorState]:
    """Lock and read the operator's files. The caller saves its changes with `save_registry`."""
    with lock_operator_directory(state_directory):
        yield load_operator_state(state_directory, region_name)


@contextmanager
def lock_operator_directory(state_directory: Path) -> Iterator[None]:
    # For a directory without the operator's keys, this raises the error that names them.
    read_authorities(state_directory.absolute())
    with lock_directory(state_directory.absolute() / files.OPERATOR_DIRECTORY):
        complete_transaction(state_directory)
        yield


def read_authorities(state_directory: Path) -> list[Authority]:
    """Return those whose keys the operator has, the newest first."""
    directory = state_directory / files.OPERATOR_DIRECTORY
    history = read_history(directory, state_directory)
    return decode_file(directory / AUTHORITY_KEY_FILE, lambda pem: decode_authorities(pem, history))


def select_authority(state_directory: Path, registry: Registry) -> Authority:
    """During a rotation, the former authority signs until the region's chain has its successor."""
    authority, *former = read_authorities(state_directory)
    if former:
        introduced = {change.successor for change in registry.list_authority_changes()}
        authority = authority if authority.history.successors[-1] in introduced else former[0]
    return Authority(authority.key, authority.history, registry.region.name)


def load_operator_state(state_directory: Path, region_name: str) -> OperatorState:
    """The caller holds `lock_operator_directory`."""
    state_directory = state_directory.absolute()
    registry = read_registry(state_directory, region_name)
    saved_serial = registry.last_serial
    # A revocation must exceed the serial numbers that another copy has issued, of which only the
    # clock may tell.
    registry.last_serial = max(registry.last_serial, time.time_ns() // 1000)
    for record in registry.nodes:
        record.entry = record.entry.relocate(state_directory)
    _adopt_edited_config(registry)
    state = OperatorState(state_directory, select_authority(state_directory, registry), registry)
    state.unchecked_entries, state.saved_serial = state.entries, saved_serial
    state.adopt_newer_ratings()
    return state
