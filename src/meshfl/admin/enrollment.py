"""Enrolls and replaces devices: signs the change, and writes the directories of the new nodes."""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.change_signing import OversizedChangeError, issue_change
from meshfl.admin.fleet_index import FleetIndex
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
from meshfl.admin.ratings import assign_ratings, write_ratings
from meshfl.admin.registry import NodeRecord, OperatorState
from meshfl.client.schema import CHANGE_PAGE_BYTES
from meshfl.errors import FieldError, InputError
from meshfl.node import config as files
from meshfl.node.changes import (
    CertificateRevocation,
    Change,
    DeviceReset,
    build_enrollment_batch,
    list_chain_hashes,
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

PUBLIC_KEY_BYTES = 33

logger = logging.getLogger(__name__)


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
    hosts = {spec.device_id: fleet.hosts[spec.index] for spec in specs}
    rated_records = assign_ratings({d.device_id: d.rating_kw for d in devices}, hosts)
    issue = partial(_issue_enrollment_batches, state, fleet, specs)
    if len(new_records) == len(specs) and all(
        len(msgpack.encode(body)) <= MAX_BODY_BYTES for body in _build_bodies(fleet, specs)
    ):
        for record, spec in zip(new_records, specs, strict=True):
            record.certified_index = spec.index
            registry.unpublished_enrollments.append(spec.index)
        issue = partial(_issue_enrollment_range, state, fleet, specs)
    _provision_nodes(state, new_records, issue)
    write_ratings(state, (record for record in rated_records if record.entry.name in fleet.nodes))
    state.save_registry()
    _warn_of_used_indexes(len(registry.device_ids), fleet.region_name)
    return [record.entry for record in hosts.values()]


def _warn_of_used_indexes(used_count: int, region_name: str) -> None:
    if 2 * used_count > MAX_DEVICE_COUNT:
        logger.warning(
            f"warning: the {f'region {region_name!r}' if region_name else 'fleet'} has used "
            f"{used_count:,} of its {MAX_DEVICE_COUNT:,} device indexes, and a revocation frees "
            "none; use `meshfl device replace`, which keeps the index, or plan a new fleet"
        )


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


def _check_directory_unused(directory: Path) -> None:
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InputError(
            f"{directory} exists, but {files.OPERATOR_DIRECTORY}/ does not list it, so nothing was "
            "changed; catch up from a running node with `meshfl device publish`, or remove that "
            "directory if an interrupted command left it"
        )


def _remove_empty_directory(directory: Path) -> None:
    """The commit renames the new directory to this path, and must not fail."""
    try:
        with suppress(FileNotFoundError):
            directory.rmdir()
    except OSError as error:
        raise InputError(
            f"{directory} cannot be replaced ({error.strerror}), so nothing was changed; if it is "
            "a symbolic link or a mount point, remove it, and move the new directory afterwards"
        ) from None


def _issue_with_keys(
    state: OperatorState, records: Sequence[NodeRecord], build_change: Callable[..., Change]
) -> None:
    nodes = {files.parse_node_number(r.entry.name): describe_new_node(r) for r in records}
    issue_change(state, partial(build_change, new_nodes=msgpack.encode(nodes) if nodes else b""))


def _issue_enrollment_batches(
    state: OperatorState, fleet: FleetIndex, specs: Sequence[DeviceSpec]
) -> None:
    """In one of several regions, divide `specs` into batches of one page.

    A request that crosses a border is stored and forwarded whole at each hop, within one timeout.
    """
    hosts = (fleet.hosts[spec.index] for spec in specs)
    new_records = [record for record in hosts if record.entry.name not in fleet.nodes]
    build_change = partial(build_enrollment_batch, specs=specs, get_contact=fleet.get_contact)
    if not fleet.region_name or len(specs) == 1:
        _issue_with_keys(state, new_records, build_change)
        return
    with suppress(OversizedChangeError):
        _issue_with_keys(state, new_records, build_change)
        if len(state.registry.changes[-1]) <= CHANGE_PAGE_BYTES:
            return
        state.registry.changes.pop()
    for part in specs[: len(specs) // 2], specs[len(specs) // 2 :]:
        _issue_enrollment_batches(state, fleet, part)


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
    change_count = len(state.registry.changes)

    def replace_draft() -> None:
        del state.registry.changes[change_count:]
        issue_with_keys()

    if not records:
        issue_with_keys()
        return
    for record in records:
        _check_directory_unused(directory := Path(record.entry.config).parent)
        _remove_empty_directory(directory)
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
