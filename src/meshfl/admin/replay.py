"""Makes a registry follow the signed changes that another copy of it has issued."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.authority import Authority
from meshfl.admin.enrollment_bodies import (
    BodyFinder,
    MissingEnrollmentError,
    collect_bodies,
    list_bodies,
    list_single_changes,
    split_with_bodies,
)
from meshfl.admin.node_records import (
    NewNode,
    add_node,
    add_peers,
    adjust_device_count,
    assign_new_directory,
    describe_new_node,
    has_remote_api,
    move_node,
)
from meshfl.admin.registry import (
    NodeRecord,
    OperatorState,
    OutdatedAuthorityError,
    read_authorities,
)
from meshfl.admin.sites import Site
from meshfl.errors import InputError, ProtocolError
from meshfl.node.addresses import LOOPBACK_HOST, Address, parse_address
from meshfl.node.branch_revocations import (
    BranchRevocation,
    decode_branch_revocation,
    list_discarded_revocations,
)
from meshfl.node.changes import (
    AuthorityChange,
    CertificateRevocation,
    Change,
    DeviceRevocation,
    Enrollment,
    EnrollmentRange,
    PolicyChange,
    SingleChange,
    open_change,
    skip_verification,
)
from meshfl.node.config import parse_node_number
from meshfl.protocol.settings import DeviceSpec

_DISCARDED_ROTATION = (
    "that would discard a step of `meshfl ca rotate`, which no node can undo, so nothing was "
    "changed; use --keep {}"
)


def adopt_changes(
    state: OperatorState,
    signed_changes: Sequence[bytes],
    find_bodies: BodyFinder,
    *,
    allows_missing: bool = False,
) -> None:
    """Verify and apply the changes that follow those of `state`. The caller saves the registry.

    With `allows_missing`, the caller must revoke the devices whose bodies were not found.
    """
    registry, hosts = state.registry, state.registry.map_device_hosts()
    change_log = registry.build_change_log()
    changes = _open_changes(state, signed_changes)
    for change, signed_change in zip(changes, signed_changes, strict=True):
        if change.sequence != change_log.change_count or not change_log.add_change(signed_change):
            raise ProtocolError(f"signed change {change.sequence} does not follow its predecessor")
    if (names := collect_bodies(state, change_log, changes, find_bodies)) and not allows_missing:
        raise MissingEnrollmentError(names)
    for change, signed_change in zip(changes, signed_changes, strict=True):
        registry.changes.append(signed_change)
        apply_change(state, change, hosts)


def apply_change(state: OperatorState, change: Change, hosts: dict[int, NodeRecord]) -> None:
    """Make the registry and `hosts`, from `map_device_hosts`, follow its newest change."""
    registry = state.registry
    if isinstance(change, AuthorityChange):
        registry.add_branch_revocations(map(decode_branch_revocation, change.branch_revocations))
    encoded = getattr(change, "new_nodes", b"")
    new_nodes = msgpack.decode(encoded, type=dict[int, NewNode]) if encoded else {}
    bodies = list(list_bodies(registry, change)) if isinstance(change, EnrollmentRange) else []
    new_nodes |= {body.node: msgpack.decode(body.new_node, type=NewNode) for body in bodies}
    for single_change in split_with_bodies(registry, change):
        _apply_single_change(state, single_change, new_nodes, hosts)
    for body in bodies:
        hosts[body.spec.index].certified_index = body.spec.index
    registry.last_serial = max(registry.last_serial, getattr(change, "minimum_serial", 0))


def _open_changes(state: OperatorState, signed_changes: Sequence[bytes]) -> list[Change]:
    """Follow a rotation among them. A former authority may sign only what precedes that."""
    newest, changes = read_authorities(state.state_directory)[0], []
    newest = Authority(newest.key, newest.history, state.authority.region_name)
    for signed_change in signed_changes:
        changes.append(change := open_change(signed_change, newest.verify_signature))
        if isinstance(change, AuthorityChange):
            if newest.history.add_successor(change.successor) != newest.history:
                raise OutdatedAuthorityError
            if change.successor in newest.history.successors[-1:]:
                state.authority = newest
    for signed_change in signed_changes[-1:]:
        open_change(signed_change, state.authority.verify_own_signature)
    return changes


def add_current_revocations(
    state: OperatorState, revocations: Iterable[BranchRevocation]
) -> list[BranchRevocation]:
    """Verify and add those of another branch. Return those of a retired authority instead."""
    authority, ignored = state.authority, []
    for item in revocations:
        signer = authority.find_signer(open_change, item.signed_change)
        if signer < authority.history.retirement.count:
            ignored.append(item)
        else:
            state.registry.add_branch_revocations([item])
    return ignored


def check_kept_rotations(state: OperatorState, other_chains: Iterable[Sequence[bytes]]) -> None:
    """Raise InputError if only `other_chains` have introduced the key of this copy."""
    successors = set(state.authority.history.successors[-1:])
    successors -= {change.successor for change in state.registry.list_authority_changes()}
    changes = (open_change(signed, skip_verification) for c in other_chains for signed in c)
    if successors and any(
        isinstance(change, AuthorityChange) and change.successor in successors for change in changes
    ):
        raise InputError(_DISCARDED_ROTATION.format("fleet"))


def discard_changes(state: OperatorState, kept_count: int) -> list[Path]:
    """Undo all but the first `kept_count` changes. Return the node directories that they wrote."""
    registry, hosts = state.registry, state.registry.map_device_hosts()
    if any(change.sequence >= kept_count for change in registry.list_authority_changes()):
        raise InputError(_DISCARDED_ROTATION.format("local"))
    config_paths = {record.entry.config for record in registry.nodes}
    changes = list(list_single_changes(registry))
    specs = [change.spec for change in changes if isinstance(change, Enrollment)]
    for record in registry.nodes:
        specs += msgpack.decode(record.initial_specs, type=list[DeviceSpec])
    device_ids = {spec.index: spec.device_id for spec in specs}
    while changes and changes[-1].sequence >= kept_count:
        match changes.pop():
            case Enrollment(spec=spec):
                registry.device_ids.pop()
                registry.enrollments.pop(spec.index, None)
                hosts[spec.index].enrolled_devices.pop()
                adjust_device_count(hosts[spec.index], -1)
            case DeviceRevocation(index=index):
                registry.device_ids[index] = device_ids[index]
                adjust_device_count(hosts[index], 1)
            case CertificateRevocation(node=name, has_successor=True, minimum_serial=serial):
                _restore_predecessor(state, registry.get_node(parse_node_number(name)), serial)
    while not (registry.nodes[-1].enrolled_devices or range(*registry.nodes[-1].initial_devices)):
        registry.nodes.pop()
    discarded, registry.changes = registry.changes, registry.changes[:kept_count]
    registry.add_branch_revocations(list_discarded_revocations(discarded, registry.changes))
    config_paths -= {record.entry.config for record in registry.nodes}
    return [Path(path).parent for path in config_paths]


def _restore_predecessor(state: OperatorState, record: NodeRecord, minimum_serial: int) -> None:
    """The predecessor's key stays revoked. Release 0.2 kept no predecessor."""
    record.public_key, record.serial = b"", minimum_serial - 1
    if record.predecessors:
        config, entry, record.public_key = record.predecessors.pop()
        record.config = replace(config, settings=record.config.settings)
        record.entry = entry.relocate(state.state_directory)


def _apply_single_change(
    state: OperatorState,
    change: SingleChange,
    new_nodes: dict[int, NewNode],
    hosts: dict[int, NodeRecord],
) -> None:
    registry = state.registry
    match change:
        case Enrollment(spec=spec):
            number = parse_node_number(change.node)
            if number == registry.compute_next_node_number():
                _adopt_node(state, number, change.addresses[change.node], new_nodes.get(number))
                add_peers(registry.get_node(number), (hosts[index] for index in spec.neighbors))
            record = hosts[spec.index] = registry.get_node(number)
            record.enrolled_devices.append(spec.index)
            adjust_device_count(record, 1)
            registry.device_ids.append(spec.device_id)
        case DeviceRevocation(index=index):
            registry.device_ids[index] = None
            adjust_device_count(hosts[index], -1)
        case PolicyChange():
            registry.last_serial = max(registry.last_serial, change.incarnation)
        case CertificateRevocation():
            if change.has_successor:
                number = parse_node_number(change.node)
                record = registry.get_node(number)
                record.save_predecessor()
                address = change.new_address or record.entry.mesh_address
                _adopt_node(state, number, address, new_nodes.get(number))
                record.serial = change.minimum_serial
                assign_new_directory(state, record)


def _adopt_node(state: OperatorState, number: int, address: str, node: NewNode | None) -> None:
    """Add or update a node. A change of release 0.2 lacks `node`, so its key stays unknown."""
    registry, mesh_address = state.registry, parse_address(address)
    is_new = number == registry.compute_next_node_number()
    if node is None:
        known = registry.nodes[-1] if is_new else registry.get_node(number)
        node = replace(describe_new_node(known), public_key=b"")
        node = replace(node, failure_domain=node.failure_domain + is_new)
    api_host = mesh_address.host if has_remote_api(registry) else LOOPBACK_HOST
    site = Site(mesh_address, Address(api_host, node.api_port), node.failure_domain)
    record = add_node(state, site) if is_new else registry.get_node(number)
    move_node(record, site)
    record.public_key, record.serial = node.public_key, node.serial
    registry.last_serial = max(registry.last_serial, node.serial)
