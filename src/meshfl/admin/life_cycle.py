"""The operator's changes to a fleet: enrollment, replacement, revocation and renewal.

Each function saves its signed changes in the registry. meshfl.admin.publishing sends them.
"""

from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec import Raw, msgpack
from msgspec.structs import replace

from meshfl.admin.placement import format_node_name
from meshfl.admin.registry import NodeRecord, OperatorState, issue_certificate, write_node_directory
from meshfl.admin.sites import Site, plan_sites
from meshfl.errors import InputError
from meshfl.node import config as files
from meshfl.node.addresses import parse_address
from meshfl.node.changes import (
    CertificateRevocation,
    Change,
    DeviceReset,
    DeviceRevocation,
    Enrollment,
    sign_change,
)
from meshfl.node.config import NodeEntry, Provisioning
from meshfl.node.files import sync_trees, write_file
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec


def enroll_device(
    state: OperatorState,
    device_id: str,
    neighbor_ids: Sequence[str],
    *,
    node_name: str | None = None,
    address: str | None = None,
    api_port: int | None = None,
) -> NodeEntry:
    """Add a device to the node `node_name`, or else to a new node. Return the node's entry."""
    registry, index = state.registry, len(state.registry.device_ids)
    if not device_id or device_id in registry.device_ids:
        raise InputError(
            f"the device identifier {device_id!r} is empty or in use; "
            "for new hardware under an existing identifier, use `meshfl device replace`"
        )
    if index >= MAX_DEVICE_COUNT:
        raise InputError(f"the fleet has used all {MAX_DEVICE_COUNT} device indexes")
    neighbors = tuple(sorted({_find_device(state, neighbor_id) for neighbor_id in neighbor_ids}))
    if not neighbors:
        raise InputError("name at least one mesh neighbor with --neighbors")
    if node_name is None:
        record = _add_node(state, _plan_site(state, address, api_port))
    elif address is None and api_port is None:
        record = _find_active_node(state, node_name)
    else:
        raise InputError("--address and --api-port describe a new node; omit them or --node")
    record.enrolled_devices.append(index)
    registry.device_ids.append(device_id)
    entries = [_find_host(state, device).entry for device in (index, *neighbors)]
    addresses = {entry.name: entry.mesh_address for entry in entries}
    spec = DeviceSpec(index, device_id, neighbors, election_rank=index)
    ranges = registry.get_initial_devices(addresses)
    _issue_change(
        state, lambda number: Enrollment(number, spec, record.config.name, addresses, ranges)
    )
    _adjust_device_count(record, 1)
    if node_name is None:
        _write_node(state, record, record.config.name)
    state.save_registry()
    return record.entry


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
    index = _find_device(state, device_id)
    record = _find_host(state, index)
    entry = record.entry
    is_moved = address is not None or api_port is not None
    if entry.device_count > 1 and not whole_node:
        if is_moved:
            raise InputError(f"{entry.name} hosts other devices too; add --whole-node to move it")
        _issue_change(state, lambda number: DeviceReset(number, index))
        state.save_registry()
        return None
    if is_moved:
        _move_node(record, _plan_site(state, address or entry.mesh_address, api_port, entry))
    record.serial = state.registry.allocate_serial()
    mesh_address = record.entry.mesh_address
    new_address = None if mesh_address == entry.mesh_address else mesh_address
    _issue_change(
        state,
        lambda number: CertificateRevocation(number, entry.name, record.serial, True, new_address),
    )
    _write_node(state, record, f"{entry.name}.{record.serial}")
    state.save_registry()
    return record.entry


def revoke_device(state: OperatorState, device_id: str) -> NodeEntry:
    """Exclude a device for good, and with its node's last device that node's certificates."""
    index = _find_device(state, device_id)
    state.registry.device_ids[index] = None
    _issue_change(state, lambda number: DeviceRevocation(number, index))
    entry = _adjust_device_count(_find_host(state, index), -1)
    if entry.device_count == 0:
        serial = state.registry.allocate_serial()
        _issue_change(
            state, lambda number: CertificateRevocation(number, entry.name, serial, False)
        )
    state.save_registry()
    return entry


def renew_certificates(
    state: OperatorState, node_names: Sequence[str], validity_days: float
) -> list[Path]:
    """Certify the present keys of the named nodes, or of all, again. Return the new files."""
    names = node_names or [entry.name for entry in state.entries]
    records = [_find_active_node(state, name) for name in names]
    for record in records:
        record.serial = state.registry.allocate_serial()
    # A certificate whose serial number is not saved could escape a later revocation.
    state.save_registry()
    directories = [Path(record.entry.config).parent for record in records]
    for directory, record in zip(directories, records, strict=True):
        directory.mkdir(exist_ok=True)
        write_file(
            directory / files.CERTIFICATE_FILE,
            issue_certificate(state.authority, record, validity_days),
        )
    return [directory / files.CERTIFICATE_FILE for directory in directories]


def _issue_change(state: OperatorState, build_change: Callable[[int], Change]) -> None:
    changes = state.registry.changes
    changes.append(sign_change(build_change(len(changes)), state.authority.sign_payload))


def _find_device(state: OperatorState, device_id: str) -> int:
    try:
        return state.registry.device_ids.index(device_id)
    except ValueError:
        raise InputError(f"the fleet has no device {device_id!r}, or it is revoked") from None


def _find_host(state: OperatorState, index: int) -> NodeRecord:
    return next(record for record in state.registry.nodes if record.hosts_device(index))


def _find_active_node(state: OperatorState, name: str) -> NodeRecord:
    for record in state.registry.nodes:
        if record.entry.name == name and record.entry.device_count:
            return record
    raise InputError(f"the fleet has no node {name!r}; {files.NODE_LIST_FILE} lists the names")


def _adjust_device_count(record: NodeRecord, change: int) -> NodeEntry:
    record.entry = replace(record.entry, device_count=record.entry.device_count + change)
    return record.entry


def _plan_site(
    state: OperatorState,
    address: str | None,
    api_port: int | None,
    replaced_entry: NodeEntry | None = None,
) -> Site:
    others = [record for record in state.registry.nodes if record.entry != replaced_entry]
    addresses = [parse_address(record.entry.mesh_address) for record in others]
    if address is None and not all(other.is_loopback for other in addresses):
        raise InputError("give the new node's mesh address with --address, or a node with --node")
    remote_api = state.registry.nodes[0].entry.api_url.startswith("https:")
    hosts = None if address is None else [address]
    (site,) = plan_sites(None if hosts else 1, hosts, api_port, remote_api)
    domain = 1 + max(record.config.failure_domain for record in state.registry.nodes)
    for record, other in zip(others, addresses, strict=True):
        if other == site.mesh_address and record.entry.device_count:
            raise InputError(f"{other} is the mesh address of {record.entry.name}; choose another")
        if hosts and other.host == site.mesh_address.host:
            domain = record.config.failure_domain
    return site._replace(failure_domain=domain)


def _move_node(record: NodeRecord, site: Site) -> None:
    record.config = replace(
        record.config,
        failure_domain=site.failure_domain,
        mesh_listen=str(site.mesh_address.get_listen_address()),
        api_listen=str(site.api_address.get_listen_address()),
    )
    record.entry = replace(record.entry, api_url=site.api_url, mesh_address=str(site.mesh_address))


def _add_node(state: OperatorState, site: Site) -> NodeRecord:
    nodes = state.registry.nodes
    name = format_node_name(len(nodes))
    record = NodeRecord(
        config=replace(nodes[0].config, name=name, peers={}),
        entry=NodeEntry(name, "", "", "", device_count=0),
        initial_devices=(0, 0),
        initial_specs=Raw(msgpack.encode([])),
        serial=state.registry.allocate_serial(),
    )
    nodes.append(record)
    _move_node(record, site)
    return record


def _write_node(state: OperatorState, record: NodeRecord, directory_name: str) -> None:
    """Write the directory of a node that joins the running fleet with a blank disk."""
    directory = state.state_directory / directory_name
    record.entry = replace(record.entry, config=str(directory / files.CONFIG_FILE))
    provisioning = Provisioning(
        initial_device_count=None,
        specs=msgpack.decode(record.initial_specs, type=list[DeviceSpec]),
        changes=state.registry.changes,
    )
    peers = state.registry.build_change_log().get_peers(record.config.name, record.config.peers)
    record.config = replace(record.config, peers=peers)
    provisioning = replace(provisioning, peer_devices=state.registry.get_initial_devices(peers))
    write_node_directory(state.authority, directory, record, provisioning)
    sync_trees([directory])
