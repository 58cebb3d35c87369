"""The devices, links, peers and access rules that follow from the signed changes."""

from array import array
from bisect import insort
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Mapping
from dataclasses import dataclass
from operator import attrgetter

import numpy as np
from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.node.border_state import BorderState
from meshfl.node.branch_revocations import BranchRevocation
from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import (
    BorderChange,
    CertificateRevocation,
    Change,
    DeviceRevocation,
    Enrollment,
    EnrollmentBatch,
    LinkChange,
    PolicyChange,
    RevocationSet,
    SignedChanges,
    SingleChange,
    decode_specs,
    format_node_name,
    list_issued_serials,
    map_incarnations,
    open_change,
    skip_verification,
    split_change,
)
from meshfl.node.config import parse_node_number
from meshfl.node.credentials import NodeCertificate
from meshfl.node.enrollment_store import EnrollmentRows, EnrollmentStore, Holder, build_holder
from meshfl.node.enrollments import EnrollmentBody
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.policy import LinkedDirective
from meshfl.protocol.settings import DeviceSpec

# A name that no change mentions.
NO_NODE = ""


@dataclass(frozen=True, slots=True)
class DeviceGrant:
    """The device indexes that a node may speak for."""

    initial: range
    enrolled: frozenset[int]
    revoked: AbstractBitMap

    def __contains__(self, index: object) -> bool:
        is_granted = index in self.initial or index in self.enrolled
        return is_granted and index not in self.revoked  # type: ignore[operator]


class ChangeLog(ChangeChain):
    """The verified changes of a node, or of the operator. Implements EnrollmentLog."""

    def __init__(
        self,
        verify_signature: Callable[[bytes, bytes], None],
        node: str | None = None,
        signed_changes: SignedChanges | None = None,
        certified_devices: range = range(0),
        enrollment_rows: EnrollmentRows | None = None,
    ) -> None:
        """With `node`, it keeps the links and peers of that node only.

        `certified_devices` holds the indexes that the certificate of `node` grants.
        """
        super().__init__(verify_signature, signed_changes)
        self._node = node
        self._clear_state()
        own = build_holder(parse_node_number(node) if node else -1, certified_devices)
        self.enrollments = EnrollmentStore(self, self, own, enrollment_rows)
        # As `initial_devices`, for the nodes that no change needs to have named.
        self.provisioned_devices: Mapping[str, tuple[int, int]] = {}
        # Nodes of other regions, whose certificates grant the indexes of those.
        self.foreign_nodes: Collection[str] = ()

    def add_change(
        self, signed_change: bytes, *, is_stored: bool = False, is_verified: bool = False
    ) -> Change | None:
        term = self.term
        change = super().add_change(signed_change, is_stored=is_stored, is_verified=is_verified)
        if self.term > term:
            self.enrollments.delete_obsolete(self.enrollments.indexes)
            for body in self.enrollments.named_bodies.values():
                self.add_enrollment(body)
        elif change:
            self.enrollments.delete_obsolete(self.revoked_devices)
        return change

    def add_enrollment(self, body: EnrollmentBody) -> None:
        enrollment = body.build_enrollment()
        self.initial_devices |= enrollment.initial_devices
        for node in self._select_nodes(enrollment):
            if enrollment not in (changes := self._link_changes[node]):
                insort(changes, enrollment, key=attrgetter("sequence"))

    def remove_enrollment(self, body: EnrollmentBody) -> None:
        enrollment = body.build_enrollment()
        for node in self._select_nodes(enrollment):
            self._link_changes[node] = [c for c in self._link_changes[node] if c != enrollment]

    def _clear_state(self) -> None:
        super()._clear_state()
        self._minimum_serials: dict[str, int] = {}
        # By fork_count, the serial numbers of the keys that this chain has issued after that fork.
        self._issued_serials: dict[int, set[int]] = {}
        # By node, the minimum_serial and fork_count of each revocation on another branch.
        self._branch_serials: dict[str, list[tuple[int, int]]] = defaultdict(list)
        # The only index of each certificate that was revoked with its device.
        self._revoked_grants = BitMap()
        # The same for each revocation on another branch, with its minimum_serial and fork_count.
        self._branch_grants: list[tuple[AbstractBitMap, int, int]] = []
        # None for a node without a successor.
        self._new_addresses: dict[str, str | None] = {}
        # Each device that no certificate grants, and the number of its node, a possible peer.
        self._enrolled_indexes, self._enrolled_nodes = array("I"), array("I")
        self._link_changes: dict[str, list[Enrollment | LinkChange]] = defaultdict(list)
        self.borders = BorderState()
        self.revoked_devices = BitMap()
        # By device index, the serial number of its last replacement or conflict resolution.
        self.incarnations: dict[int, int] = {}
        # Epochs may have recorded another branch's incarnation for these indexes, and never lower
        # one. So each gets at least the serial number of the newest conflict resolution.
        self._contested_indexes: set[int] = set()
        self._resolution_serial = 0
        self.directives: dict[int, LinkedDirective] = {}
        self.initial_devices: dict[str, tuple[int, int]] = {}

    def _apply_change(self, change: Change, signed_change: bytes) -> None:
        super()._apply_change(change, signed_change)
        for serials in self._issued_serials.values():
            serials.update(list_issued_serials(change))
        self.incarnations |= map_incarnations(change)
        if isinstance(change, PolicyChange) and change.incarnation:
            self._resolution_serial = change.incarnation
            self._raise_contested_incarnations()
        elif isinstance(change, RevocationSet):
            self._revoked_grants |= change.list_revoked_grants()
        elif isinstance(change, EnrollmentBatch):
            for spec in decode_specs(change):
                self._record_owner(spec.index, change.device_nodes[spec.index])
        elif isinstance(change, Enrollment):
            self._record_owner(change.spec.index, change.node)
        for single_change in split_change(change, self._node):
            self._record_change(single_change)

    def _apply_branch_revocation(self, revocation: BranchRevocation) -> None:
        fork_count, limit = revocation.fork_count, revocation.device_limit
        if fork_count not in self._issued_serials:
            own_changes = (
                open_change(self.signed_changes[sequence], skip_verification)
                for sequence in range(fork_count, self.change_count)
            )
            self._issued_serials[fork_count] = set().union(*map(list_issued_serials, own_changes))
        revoking_change = open_change(revocation.signed_change, skip_verification)
        self._contested_indexes.update(map_incarnations(revoking_change))
        self._raise_contested_incarnations()
        if isinstance(revoking_change, RevocationSet):
            grants = revoking_change.list_revoked_grants()
            self._branch_grants.append((grants, revoking_change.minimum_serial, fork_count))
        for change in split_change(revoking_change, NO_NODE):
            if isinstance(change, DeviceRevocation) and change.index < limit:
                self.revoked_devices.add(change.index)
            elif isinstance(change, BorderChange):
                for node, minimum_serial in change.minimum_serials.items():
                    self._branch_serials[node].append((minimum_serial, fork_count))
            elif isinstance(change, CertificateRevocation):
                self._branch_serials[change.node].append((change.minimum_serial, fork_count))
                if self.is_key_revoked(change.node, self._minimum_serials.get(change.node, 0)):
                    indexes = (index for index in decode_indexes(change.devices) if index < limit)
                    self.incarnations |= {
                        index: max(change.minimum_serial, self.incarnations.get(index, 0))
                        for index in indexes
                    }

    def _raise_contested_incarnations(self) -> None:
        for index in self._contested_indexes:
            if self.incarnations.get(index, 0) < self._resolution_serial:
                self.incarnations[index] = self._resolution_serial

    def is_revoked(self, certificate: NodeCertificate) -> bool:
        devices = range(0) if certificate.name in self.foreign_nodes else certificate.devices
        return self.is_key_revoked(certificate.name, certificate.key_serial, devices)

    def is_key_revoked(self, node: str, key_serial: int, devices: range | None = None) -> bool:
        """`devices` is the grant of the key's certificate. The default is the one known here."""
        index = build_holder(0, self._get_grant(node) if devices is None else devices).device
        if index in self._revoked_grants or key_serial < self._minimum_serials.get(node, 0):
            return True
        by_grant = (item[1:] for item in self._branch_grants if index in item[0])
        return any(
            key_serial < minimum_serial and key_serial not in self._issued_serials[fork_count]
            for minimum_serial, fork_count in (*self._branch_serials.get(node, ()), *by_grant)
        )

    def get_minimum_serial(self, node: str) -> int:
        """Return the lowest serial number that this chain itself accepts for a key of `node`."""
        return self._minimum_serials.get(node, 0)

    def is_retired(self, holder: Holder) -> bool:
        is_listed = self._new_addresses.get(format_node_name(holder.node), "") is None
        return is_listed or holder.device in self._revoked_grants

    def has_devices(self, holder: Holder) -> bool:
        """Return whether a node that was enrolled with `holder.device` has an unrevoked device."""
        if holder.device not in self.revoked_devices:
            return True
        if holder.node not in self._enrolled_nodes:
            return False
        pairs = zip(self._enrolled_indexes, self._enrolled_nodes, strict=True)
        return any(node == holder.node and i not in self.revoked_devices for i, node in pairs)

    def _get_grant(self, node: str) -> range:
        return range(*self.initial_devices.get(node) or self.provisioned_devices.get(node, (0, 0)))

    def get_devices(self, node: str, initial_devices: range) -> Container[int]:
        is_hosted = np.asarray(self._enrolled_nodes) == parse_node_number(node)
        enrolled = frozenset(np.asarray(self._enrolled_indexes)[is_hosted].tolist())
        if enrolled or self.revoked_devices.intersect(BitMap(initial_devices)):
            return DeviceGrant(initial_devices, enrolled, self.revoked_devices)
        return initial_devices

    def get_peers(self, node: str, configured_peers: Mapping[str, str]) -> dict[str, str]:
        """Return the address of each node that `node` must dial."""
        peers = dict(configured_peers)
        for change in self._link_changes.get(node, ()):
            if isinstance(change, Enrollment) and change.node != node:
                peers.setdefault(change.node, change.addresses[change.node])
            elif isinstance(change, Enrollment) or change.are_peers:
                peers = change.addresses | peers
            else:
                peers = {name: peers[name] for name in peers if name not in change.addresses}
        peers.pop(node, None)
        return self.update_addresses(peers)

    def update_addresses(self, addresses: Mapping[str, str]) -> dict[str, str]:
        """Return `addresses` after the replacements and revocations of their nodes."""
        return {
            name: address
            for name in addresses
            if (address := self._new_addresses.get(name, addresses[name]))
            and build_holder(0, self._get_grant(name)).device not in self._revoked_grants
        }

    def apply_to_specs(self, node: str, initial_specs: list[DeviceSpec]) -> list[DeviceSpec]:
        """Return the devices that `node` hosts now, with their present neighbors."""
        specs = {spec.index: spec for spec in initial_specs}
        # By device and neighbor, whether their link was last added or removed.
        link_states: dict[int, dict[int, bool]] = defaultdict(dict)
        for change in self._link_changes.get(node, ()):
            if isinstance(change, LinkChange):
                (index, *neighbors), is_added = change.devices, change.is_added
            else:
                index, neighbors, is_added = change.spec.index, list(change.spec.neighbors), True
                if change.node == node:
                    specs[index] = change.spec
            for neighbor in neighbors:
                link_states[index][neighbor] = link_states[neighbor][index] = is_added
        revoked = self.revoked_devices
        for index, spec in specs.items():
            if index in link_states or (revoked and revoked.intersect(BitMap(spec.neighbors))):
                states = dict.fromkeys(spec.neighbors, True) | link_states[index]
                linked = BitMap(neighbor for neighbor, is_linked in states.items() if is_linked)
                specs[index] = replace(spec, neighbors=tuple(linked - revoked))
        return [spec for index, spec in specs.items() if index not in revoked]

    def _record_owner(self, index: int, node: str) -> None:
        self._enrolled_indexes.append(index)
        self._enrolled_nodes.append(parse_node_number(node))

    def list_changed_links(self, node: str) -> set[frozenset[int]]:
        """Return the links of `node` that `meshfl link` has added or removed."""
        changes = self._link_changes.get(node, ())
        return {frozenset(change.devices) for change in changes if isinstance(change, LinkChange)}

    def _select_nodes(self, change: Enrollment | LinkChange) -> list[str]:
        return [node for node in change.addresses if self._node in (None, node)]

    def _record_change(self, change: SingleChange) -> None:
        match change:
            case Enrollment() | LinkChange():
                nodes = self._select_nodes(change)
                for node in nodes:
                    self._link_changes[node].append(change)
                if nodes:
                    self.initial_devices |= change.initial_devices
            case BorderChange():
                self.borders.apply_change(change)
                self._minimum_serials |= change.minimum_serials
            case PolicyChange():
                self.directives[change.sequence] = LinkedDirective(
                    change.directive, change.term, self.head_hash, change.remaining_count
                )
            case DeviceRevocation():
                self.revoked_devices.add(change.index)
            case CertificateRevocation():
                self._minimum_serials[change.node] = change.minimum_serial
                if change.new_address or not change.has_successor:
                    self._new_addresses[change.node] = change.new_address
