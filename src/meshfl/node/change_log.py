"""The devices, links, peers and access rules that follow from the signed changes."""

from array import array
from collections import defaultdict
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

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
    SignedChanges,
    SingleChange,
    decode_specs,
    list_issued_serials,
    map_incarnations,
    open_change,
    skip_verification,
    split_change,
)
from meshfl.node.config import parse_node_number
from meshfl.node.credentials import NodeCertificate
from meshfl.protocol.policy import LinkedDirective
from meshfl.protocol.records import decode_indexes
from meshfl.protocol.settings import DeviceSpec


@dataclass(frozen=True, slots=True)
class DeviceGrant:
    """The device indexes that a node may speak for."""

    initial: range
    enrolled: frozenset[int]
    revoked: Container[object]

    def __contains__(self, index: object) -> bool:
        return (index in self.initial or index in self.enrolled) and index not in self.revoked


class ChangeLog(ChangeChain):
    """The verified changes that are known to a node, or to the operator."""

    def __init__(
        self,
        verify_signature: Callable[[bytes, bytes], None],
        node: str | None = None,
        signed_changes: SignedChanges | None = None,
    ) -> None:
        """With `node`, it keeps the links and peers of that node only."""
        super().__init__(verify_signature, signed_changes)
        self._node = node
        self._clear_state()

    def _clear_state(self) -> None:
        super()._clear_state()
        self._minimum_serials: dict[str, int] = {}
        # By fork_count, the serial numbers of the keys that this chain has issued after that fork.
        self._issued_serials: dict[int, set[int]] = {}
        # By node, the minimum_serial and fork_count of each revocation on another branch.
        self._branch_serials: dict[str, list[tuple[int, int]]] = defaultdict(list)
        # None for a node without a successor.
        self._new_addresses: dict[str, str | None] = {}
        # Each enrolled device, and the number of its node. Any node may yet become a peer.
        self._enrolled_indexes, self._enrolled_nodes = array("I"), array("I")
        self._link_changes: dict[str, list[Enrollment | LinkChange]] = defaultdict(list)
        self.borders = BorderState()
        self.revoked_devices: set[int] = set()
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
        for change in split_change(revoking_change, ""):
            if isinstance(change, DeviceRevocation) and change.index < limit:
                self.revoked_devices.add(change.index)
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
        return self.is_key_revoked(certificate.name, certificate.key_serial)

    def is_key_revoked(self, node: str, key_serial: int) -> bool:
        return key_serial < self._minimum_serials.get(node, 0) or any(
            key_serial < minimum_serial and key_serial not in self._issued_serials[fork_count]
            for minimum_serial, fork_count in self._branch_serials.get(node, ())
        )

    def get_devices(self, node: str, initial_devices: range) -> Container[int]:
        is_hosted = np.asarray(self._enrolled_nodes) == parse_node_number(node)
        enrolled = frozenset(np.asarray(self._enrolled_indexes)[is_hosted].tolist())
        if enrolled or not self.revoked_devices.isdisjoint(initial_devices):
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
            if index in link_states or not revoked.isdisjoint(spec.neighbors):
                states = dict.fromkeys(spec.neighbors, True) | link_states[index]
                linked = {neighbor for neighbor, is_linked in states.items() if is_linked}
                specs[index] = replace(spec, neighbors=tuple(sorted(linked - revoked)))
        return [spec for index, spec in specs.items() if index not in revoked]

    def _record_owner(self, index: int, node: str) -> None:
        self._enrolled_indexes.append(index)
        self._enrolled_nodes.append(parse_node_number(node))

    def list_changed_links(self, node: str) -> set[frozenset[int]]:
        """Return the links of `node` that `meshfl link` has added or removed."""
        changes = self._link_changes.get(node, ())
        return {frozenset(change.devices) for change in changes if isinstance(change, LinkChange)}

    def _record_change(self, change: SingleChange) -> None:
        match change:
            case Enrollment() | LinkChange():
                nodes = [node for node in change.addresses if self._node in (None, node)]
                for node in nodes:
                    self._link_changes[node].append(change)
                if nodes:
                    self.initial_devices |= change.initial_devices
            case BorderChange():
                self.borders.apply_change(change)
                self._minimum_serials |= change.minimum_serials
            case PolicyChange():
                self.directives[change.sequence] = LinkedDirective(
                    change.directive, change.term, self.head_hash
                )
            case DeviceRevocation():
                self.revoked_devices.add(change.index)
            case CertificateRevocation():
                self._minimum_serials[change.node] = change.minimum_serial
                if change.new_address or not change.has_successor:
                    self._new_addresses[change.node] = change.new_address
