"""The operator's changes to a fleet: enrollment, replacement, revocation, links and renewal.

Each function saves its signed changes in the registry. meshfl.admin.publishing sends them.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.enrollment_bodies import list_placeholder_devices, list_single_changes
from meshfl.admin.mesh_graph import MeshGraph, build_mesh_graph, find_separated_devices
from meshfl.admin.new_sites import plan_new_sites
from meshfl.admin.node_directories import write_node_directories
from meshfl.admin.node_records import (
    add_node,
    add_peers,
    adjust_device_count,
    assign_new_directory,
    describe_new_node,
    move_node,
)
from meshfl.admin.ratings import Ratings, assign_ratings, get_ratings_path, write_ratings
from meshfl.admin.registry import (
    NodeRecord,
    OperatorState,
    Registry,
    issue_certificate,
)
from meshfl.client.status import format_names
from meshfl.errors import FieldError, InputError
from meshfl.node import config as files
from meshfl.node.authority_files import write_histories
from meshfl.node.changes import (
    CertificateRevocation,
    Change,
    DeviceReset,
    Enrollment,
    LinkChange,
    NodeContact,
    build_enrollment_batch,
    build_revocation_set,
    list_chain_hashes,
    sign_change,
)
from meshfl.node.config import NodeEntry, Provisioning
from meshfl.node.enrollments import (
    MAX_BODY_BYTES,
    EnrollmentBody,
    build_body,
    build_enrollment_range,
    sign_body,
)
from meshfl.protocol.borders import BorderLink
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec
from meshfl.readings.identifiers import normalize_identifier
from meshfl.storage.files import write_files

# In Base64, a change must fit into the 8 MiB of an HTTP request. This is about 25,000 enrollments.
MAX_CHANGE_BYTES = 6_000_000
PUBLIC_KEY_BYTES = 33


class NewDevice(NamedTuple):
    device_id: str
    neighbor_ids: Sequence[str]
    # An existing node; or else the mesh address of a new one, which a local fleet may omit.
    node_name: str | None = None
    address: str | None = None
    rating_kw: float | None = None
    # For meshfl.admin.regional_life_cycle.
    region: str | None = None
    weather_zone: str = ""


class FleetIndex:
    """Finds the devices and nodes of a registry that are not revoked."""

    def __init__(self, registry: Registry) -> None:
        self.devices = {name: index for index, name in enumerate(registry.device_ids) if name}
        self.nodes = {r.entry.name: r for r in registry.nodes if r.entry.device_count}
        self.hosts = registry.map_device_hosts()
        self.region_name = registry.region.name
        self._registry = registry

    def find_device(self, device_id: str) -> int:
        """Accept an equivalent spelling, unless the fleet has ever had several of them."""
        if device_id in self.devices:
            return self.devices[device_id]
        spellings = self._spellings.get(normalize_identifier(device_id), set())
        matches = sorted(spelling for spelling in spellings if spelling in self.devices)
        if matches and len(spellings) == 1:
            return self.devices[matches[0]]
        message = f"the fleet has no device {device_id!r}, or it is revoked"
        if matches:
            message += f"; give the exact spelling for {format_names(list(map(ascii, matches)))}"
        raise FieldError(message, "device_id", device_id)

    def is_revoked(self, device_id: str) -> bool:
        """Return whether a revoked device had this exact spelling, and no present one has."""
        spellings = self._spellings.get(normalize_identifier(device_id), ())
        return device_id in spellings and device_id not in self.devices

    def find_reusable_identifiers(self) -> set[str]:
        """Return the revoked identifiers that are equivalent to none of a present device."""
        groups = self._spellings.values() if None in self._registry.device_ids else ()
        unused_groups = (group for group in groups if self.devices.keys().isdisjoint(group))
        return set().union(*unused_groups)

    @cached_property
    def _spellings(self) -> dict[str, set[str]]:
        """The identifiers of all devices, including revoked ones, by normalized form."""
        specs: list[DeviceSpec] = []
        for record in self._registry.nodes:
            specs += msgpack.decode(record.initial_specs, type=list[DeviceSpec])
        specs += (c.spec for c in list_single_changes(self._registry) if isinstance(c, Enrollment))
        spellings = defaultdict(set)
        for spec in specs:
            spellings[normalize_identifier(spec.device_id)].add(spec.device_id)
        return spellings

    def get_contact(self, index: int) -> NodeContact:
        record = self.hosts[index]
        number = files.parse_node_number(record.entry.name)
        return NodeContact(
            number, record.entry.name, record.entry.mesh_address, record.certified_devices
        )

    def find_node(self, name: str) -> NodeRecord:
        if name not in self.nodes:
            message = f"the fleet has no node {name!r}; {files.NODE_LIST_FILE} lists the names"
            raise FieldError(message, "node", name)
        return self.nodes[name]


def enroll_devices(
    state: OperatorState, devices: Sequence[NewDevice], api_port: int | None = None
) -> list[NodeEntry]:
    """Add devices, which may be each other's neighbors. Return the entry of each one's node."""
    registry, fleet = state.registry, FleetIndex(state.registry)
    specs = _build_specs(fleet, devices, len(registry.device_ids))
    new_addresses = [device.address for device in devices if device.node_name is None]
    message = "an address and an API port describe a new node; omit them or the node"
    for device in devices:
        if device.node_name and device.address:
            raise FieldError(message, "address", device.address)
    if api_port and not new_addresses:
        raise InputError(message)
    new_records = [add_node(state, site) for site in plan_new_sites(state, new_addresses, api_port)]
    unused_records = iter(new_records)
    for device, spec in zip(devices, specs, strict=True):
        name = device.node_name
        record = fleet.hosts[spec.index] = (
            fleet.find_node(name) if name is not None else next(unused_records)
        )
        if name is None:
            add_peers(record, (fleet.hosts[index] for index in spec.neighbors))
        record.enrolled_devices.append(spec.index)
        adjust_device_count(record, 1)
        registry.device_ids.append(device.device_id)
    build_change = partial(build_enrollment_batch, specs=specs, get_contact=fleet.get_contact)
    hosts = {spec.device_id: fleet.hosts[spec.index] for spec in specs}
    rated_records = assign_ratings({d.device_id: d.rating_kw for d in devices}, hosts)
    issue = partial(_issue_with_keys, state, new_records, build_change)
    if len(new_records) == len(specs) and all(
        len(msgpack.encode(body)) <= MAX_BODY_BYTES for body in _build_bodies(fleet, specs)
    ):
        for record, spec in zip(new_records, specs, strict=True):
            record.certified_index = spec.index
            registry.unpublished_enrollments.append(spec.index)
        issue = partial(_issue_enrollment_range, state, fleet, specs)
    _provision_nodes(state, new_records, issue)
    write_ratings(record for record in rated_records if record.entry.name in fleet.nodes)
    state.save_registry()
    return [record.entry for record in hosts.values()]


def rate_devices(state: OperatorState, ratings_kw: Ratings) -> list[Path]:
    """Set or remove the ratings of enrolled devices. Return the files that have changed."""
    fleet, hosts = FleetIndex(state.registry), {}
    resolved: dict[str, float | None] = {}
    for name, rating_kw in ratings_kw.items():
        index = fleet.find_device(name)
        device_id = state.registry.device_ids[index] or name
        if resolved.setdefault(device_id, rating_kw) != rating_kw:
            raise FieldError(f"the rows of {device_id!r} differ in rating_kw", "device_id", name)
        hosts[device_id] = fleet.hosts[index]
    records = assign_ratings(resolved, hosts)
    write_ratings(records)
    state.save_registry()
    return list(map(get_ratings_path, records))


def replace_device(
    state: OperatorState,
    device_id: str,
    *,
    whole_node: bool = False,
    address: str | None = None,
    api_port: int | None = None,
) -> NodeEntry | None:
    """Let new hardware take over a device's identifier and index.

    Return the entry of the new node directory, or None for a device that shares its node and is
    reset there.
    """
    fleet = FleetIndex(state.registry)
    index = fleet.find_device(device_id)
    record = fleet.hosts[index]
    entry = record.entry
    is_moved = address is not None or api_port is not None
    if entry.device_count > 1 and not whole_node:
        if is_moved:
            raise InputError(f"{entry.name} hosts other devices too; add --whole-node to move it")
        issue_change(state, lambda number: DeviceReset(number, index))
        state.save_registry()
        return None
    record.save_predecessor()
    if is_moved:
        move_node(record, *plan_new_sites(state, [address or entry.mesh_address], api_port, entry))
    record.serial = state.registry.allocate_serial()
    mesh_address = record.entry.mesh_address
    new_address = None if mesh_address == entry.mesh_address else mesh_address
    assign_new_directory(state, record)
    build_change = partial(
        CertificateRevocation,
        node=entry.name,
        minimum_serial=record.serial,
        has_successor=True,
        new_address=new_address,
        devices=encode_indexes([*range(*record.initial_devices), *record.enrolled_devices]),
    )
    _provision_nodes(state, [record], partial(_issue_with_keys, state, [record], build_change))
    state.save_registry()
    return record.entry


def revoke_devices(
    state: OperatorState, device_ids: Sequence[str], *, force: bool = False
) -> list[NodeEntry]:
    """Exclude devices for good, and with a node's last device its certificates.

    Return the entries of their nodes. Without `force`, refuse to cut other devices off.
    """
    fleet = FleetIndex(state.registry)
    indexes = sorted(set(map(fleet.find_device, device_ids)))
    if not force:
        graph = build_mesh_graph(state.registry)
        _check_connectivity(state.registry, graph, graph, indexes)
    entries = _issue_revocation(state, fleet, indexes)
    state.save_registry()
    return entries


def revoke_missing_devices(state: OperatorState) -> list[NodeEntry]:
    """Revoke the nodes that were adopted without their bodies. The caller saves the registry."""
    indexes = list_placeholder_devices(state.registry)
    return _issue_revocation(state, FleetIndex(state.registry), indexes) if indexes else []


def _issue_revocation(
    state: OperatorState, fleet: FleetIndex, indexes: Sequence[int]
) -> list[NodeEntry]:
    entries = {}
    for index in indexes:
        state.registry.device_ids[index] = None
        entry = adjust_device_count(fleet.hosts[index], -1)
        entries[entry.name] = entry
    nodes = {files.parse_node_number(e.name) for e in entries.values() if e.device_count == 0}
    serial = state.registry.allocate_serial()
    issue_change(
        state,
        lambda number: build_revocation_set(number, indexes, fleet.get_contact, nodes, serial),
    )
    return list(entries.values())


def repeat_branch_revocations(state: OperatorState) -> None:
    """Revoke on this chain, and in the registry, the devices that another branch has revoked."""
    registry = state.registry
    indexes = sorted(registry.build_change_log().revoked_devices)
    if device_ids := [device_id for index in indexes if (device_id := registry.device_ids[index])]:
        revoke_devices(state, device_ids, force=True)


def list_nodes_with_revoked_keys(registry: Registry) -> list[str]:
    """Return the nodes that have devices, but whose key another branch has revoked."""
    is_revoked = registry.build_change_log().is_key_revoked
    return [
        record.entry.name
        for record in registry.nodes
        if record.entry.device_count and is_revoked(record.entry.name, record.serial)
    ]


def describe_revoked_keys(node_names: Sequence[str]) -> str:
    return (
        f"a conflicting or discarded change has revoked the key of {format_names(node_names)} for "
        "good; run `meshfl device replace --whole-node` for a device of each"
    )


def change_link(
    state: OperatorState, device_ids: tuple[str, str], *, is_added: bool, force: bool = False
) -> None:
    """Add or remove a mesh link. Without `force`, refuse to cut devices off."""
    fleet, graph = FleetIndex(state.registry), build_mesh_graph(state.registry)
    first, second = sorted(map(fleet.find_device, device_ids))
    is_link = (graph.links == (first, second)).all(axis=1)
    if first == second:
        raise InputError(f"a link needs two different devices, but both are {device_ids[0]!r}")
    if is_link.any() == is_added:
        raise InputError(
            f"{device_ids[0]!r} and {device_ids[1]!r} are {'already' if is_added else 'not'} linked"
        )
    remainder = MeshGraph(graph.device_nodes, graph.links[~is_link])
    if not (is_added or force):
        _check_connectivity(state.registry, graph, remainder, [])
    node_pairs = np.sort(graph.device_nodes[remainder.links])
    is_parallel = (node_pairs == np.sort(graph.device_nodes[[first, second]])).all(axis=1)
    entries = fleet.hosts[first].entry, fleet.hosts[second].entry
    addresses = {entry.name: entry.mesh_address for entry in entries}
    issue_change(
        state,
        partial(
            LinkChange,
            devices=(first, second),
            is_added=is_added,
            are_peers=is_added or bool(is_parallel.any()),
            addresses=addresses,
            initial_devices=state.registry.get_initial_devices(addresses),
        ),
    )
    state.save_registry()


def renew_certificates(
    state: OperatorState, node_names: Sequence[str], validity_days: float
) -> list[Path]:
    """Certify the present keys of the named nodes, or of all, again. Return the new files."""
    names = node_names or [entry.name for entry in state.entries]
    records = list(map(FleetIndex(state.registry).find_node, names))
    if unknown_names := [record.entry.name for record in records if not record.public_key]:
        raise InputError(
            f"this copy of the state directory lacks the key of {format_names(unknown_names)}; "
            "renew from the copy that created them, or use `meshfl device replace`"
        )
    if revoked_names := sorted(set(names) & set(list_nodes_with_revoked_keys(state.registry))):
        raise InputError(describe_revoked_keys(revoked_names))
    renewal_serial = state.registry.allocate_serial()
    state.save_registry()
    directories = [Path(record.entry.config).parent for record in records]
    if state.authority.history.successors:
        write_histories(state.authority.history, directories, directories)
    paths = [directory / files.CERTIFICATE_FILE for directory in directories]
    write_files(
        (path, issue_certificate(state.authority, record, validity_days, renewal_serial))
        for path, record in zip(paths, records, strict=True)
    )
    return paths


def issue_change(
    state: OperatorState, build_change: Callable[[int], Change], term: int | None = None
) -> None:
    """Link, sign and append a change. A higher `term` makes nodes discard conflicting ones."""
    changes = state.registry.changes
    change = replace(
        build_change(len(changes)),
        parent_hash=list_chain_hashes(changes)[-1],
        term=term or state.registry.get_term(),
    )
    signed_change = sign_change(change, state.authority.sign_payload)
    if len(signed_change) > MAX_CHANGE_BYTES:
        raise InputError(
            f"the change has {len(signed_change):,} bytes, and the limit is {MAX_CHANGE_BYTES:,}; "
            "split the file"
        )
    changes.append(signed_change)


def _build_specs(
    fleet: FleetIndex, devices: Sequence[NewDevice], first_index: int
) -> list[DeviceSpec]:
    """Add the devices to `fleet.devices`. Each spec names its neighbors of lower index."""
    if first_index + len(devices) > MAX_DEVICE_COUNT:
        raise InputError(f"the fleet has used all {MAX_DEVICE_COUNT} device indexes")
    for index, (device_id, *_) in enumerate(devices, first_index):
        try:
            device_id.encode()
        except UnicodeEncodeError:
            raise InputError(
                f"the device identifier {device_id!r} is not valid UTF-8; check the encoding of "
                "the terminal or script"
            ) from None
        if not device_id or fleet.devices.setdefault(device_id, index) != index:
            raise FieldError(
                f"the device identifier {device_id!r} is empty or in use; "
                "for new hardware under an existing identifier, use `meshfl device replace`",
                "device_id",
                device_id,
            )
    neighbors: dict[int, set[int]] = defaultdict(set)
    for index, device in enumerate(devices, first_index):
        for neighbor in set(map(fleet.find_device, device.neighbor_ids)) - {index}:
            neighbors[index].add(neighbor)
            neighbors[neighbor].add(index)
    specs = []
    for index, device in enumerate(devices, first_index):
        if not neighbors[index]:
            message = f"name at least one mesh neighbor of {device.device_id!r}"
            message += fleet.region_name and f" in its own region, {fleet.region_name!r}"
            raise FieldError(message, "device_id", device.device_id)
        earlier = tuple(sorted(neighbor for neighbor in neighbors[index] if neighbor < index))
        specs.append(
            DeviceSpec(index, device.device_id, earlier, index, weather_zone=device.weather_zone)
        )
    return specs


def _check_connectivity(
    registry: Registry, before: MeshGraph, after: MeshGraph, removed_devices: list[int]
) -> None:
    is_removed = np.isin(np.arange(len(registry.device_ids)), removed_devices)
    components = before.label_components(), after.label_components(is_removed)
    if indexes := np.flatnonzero(find_separated_devices(*components, is_removed)).tolist():
        names = format_names([repr(registry.device_ids[index]) for index in indexes])
        raise InputError(
            f"this would leave {names} without a route to the rest of the mesh, so nothing was "
            "changed; add a route with `meshfl link add`, or pass --force to ignore this warning"
        )


def _check_directory_unused(directory: Path) -> None:
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InputError(
            f"{directory} exists, but {files.OPERATOR_DIRECTORY}/ does not list it, so nothing was "
            "changed; catch up from a running node with `meshfl device publish`, or remove that "
            "directory if an interrupted command left it"
        )


def _issue_with_keys(
    state: OperatorState, records: Sequence[NodeRecord], build_change: Callable[..., Change]
) -> None:
    nodes = {files.parse_node_number(r.entry.name): describe_new_node(r) for r in records}
    issue_change(state, partial(build_change, new_nodes=msgpack.encode(nodes) if nodes else b""))


def _build_bodies(fleet: FleetIndex, specs: Sequence[DeviceSpec]) -> Iterator[EnrollmentBody]:
    for spec in specs:
        new_node = msgpack.encode(describe_new_node(fleet.hosts[spec.index]))
        yield build_body(spec, fleet.get_contact, new_node)


def _issue_enrollment_range(
    state: OperatorState, fleet: FleetIndex, specs: Sequence[DeviceSpec]
) -> None:
    registry, bodies = state.registry, list(_build_bodies(fleet, specs))
    first_serial, sequence = fleet.hosts[specs[0].index].serial, len(registry.changes)
    issue_change(state, lambda number: build_enrollment_range(number, bodies, first_serial))
    chain_hash, sign_payload = list_chain_hashes(registry.changes)[-1], state.authority.sign_payload
    for body in bodies:
        registry.enrollments[body.spec.index] = sign_body(body, sequence, chain_hash, sign_payload)


def _provision_nodes(
    state: OperatorState, records: Sequence[NodeRecord], issue_with_keys: Callable[[], None]
) -> None:
    """Issue a change, and write the directories of its nodes, which join with a blank disk."""

    def replace_draft() -> None:
        state.registry.changes.pop()
        issue_with_keys()

    if not records:
        issue_with_keys()
        return
    for record in records:
        _check_directory_unused(Path(record.entry.config).parent)
    # The keys come with the directories, which need the peers that follow from a draft.
    for record in records:
        record.public_key = bytes(PUBLIC_KEY_BYTES)
    issue_with_keys()
    change_log, nodes = state.registry.build_change_log(), []
    for record in records:
        peers = change_log.get_peers(record.config.name, record.config.peers)
        record.config = replace(record.config, peers=peers)
        provisioning = Provisioning(
            initial_device_count=None,
            specs=msgpack.decode(record.initial_specs, type=list[DeviceSpec]),
            peer_devices=state.registry.get_initial_devices(peers),
            region=state.registry.region,
            border_links=msgpack.decode(record.initial_border_links, type=list[BorderLink]),
        )
        nodes.append((record, provisioning))
    write_node_directories(state, nodes, len(nodes), sign_keys=replace_draft)
