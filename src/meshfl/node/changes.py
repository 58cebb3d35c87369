"""Signed changes to the provisioned devices, and the access rules that follow from them.

The operator numbers and signs each change. Nodes apply them in that order and pass them on,
which needs no consensus.
"""

from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass
from typing import Annotated

from msgspec import Meta, MsgspecError, Struct, msgpack
from msgspec.structs import replace

from meshfl.errors import ProtocolError
from meshfl.node.credentials import NodeCertificate
from meshfl.protocol.settings import DeviceSpec

# Starts every signed payload: it versions the format, and no certificate starts like it.
PAYLOAD_PREFIX = b"meshfl change v1\n"
CHANGE_KEY_PREFIX = b"node/change/"


class BaseChange(Struct, frozen=True, tag_field="type"):
    sequence: Annotated[int, Meta(ge=0)]


class Enrollment(BaseChange, frozen=True, tag="enrollment"):
    """`node` hosts a new device. `addresses` covers that node and those of its neighbors."""

    spec: DeviceSpec
    node: str
    addresses: dict[str, str]
    # The half-open range of indexes that `init` placed on each of those nodes.
    initial_devices: dict[str, tuple[int, int]] = {}


class DeviceReset(BaseChange, frozen=True, tag="reset"):
    """A device that shares its node with others restarts with empty protocol state."""

    index: int


class DeviceRevocation(BaseChange, frozen=True, tag="device-revocation"):
    """No node may speak for the device again."""

    index: int


class CertificateRevocation(BaseChange, frozen=True, tag="certificate-revocation"):
    """The node's certificates with a serial number below `minimum_serial` are invalid."""

    node: str
    minimum_serial: int
    has_successor: bool
    # Set if the successor listens on another address.
    new_address: str | None = None


Change = Enrollment | DeviceReset | DeviceRevocation | CertificateRevocation


def sign_change(change: Change, sign_payload: Callable[[bytes], bytes]) -> bytes:
    body = msgpack.encode(change)
    return msgpack.encode((body, sign_payload(PAYLOAD_PREFIX + body)))


def open_change(signed_change: bytes, verify_signature: Callable[[bytes, bytes], None]) -> Change:
    try:
        body, signature = msgpack.decode(signed_change, type=tuple[bytes, bytes])
        verify_signature(PAYLOAD_PREFIX + body, signature)
        change: Change = msgpack.decode(body, type=Change)
    except MsgspecError:
        raise ProtocolError("the signed change is malformed") from None
    return change


def build_change_key(sequence: int) -> bytes:
    return CHANGE_KEY_PREFIX + sequence.to_bytes(8)


@dataclass(frozen=True, slots=True)
class DeviceGrant:
    """The device indexes that a node may speak for."""

    initial: range
    enrolled: frozenset[int]
    revoked: Container[object]

    def __contains__(self, index: object) -> bool:
        return (index in self.initial or index in self.enrolled) and index not in self.revoked


class ChangeLog:
    """The verified changes that are known to a node."""

    def __init__(self, verify_signature: Callable[[bytes, bytes], None]) -> None:
        self._verify_signature = verify_signature
        self._changes: list[Change] = []
        self._minimum_serials: dict[str, int] = {}
        self.signed_changes: list[bytes] = []
        self.enrollments: list[Enrollment] = []
        self.revoked_devices: set[int] = set()
        self.initial_devices: dict[str, tuple[int, int]] = {}

    def add_change(self, signed_change: bytes) -> Change | None:
        """Verify and record a change. Return None unless it is the next in sequence."""
        change = open_change(signed_change, self._verify_signature)
        if change.sequence != len(self._changes):
            if change.sequence < len(self._changes) and change != self._changes[change.sequence]:
                raise ProtocolError(
                    f"another change has the sequence number {change.sequence}; "
                    "issue changes from the newest copy of the operator directory"
                )
            return None
        self._changes.append(change)
        self.signed_changes.append(signed_change)
        match change:
            case Enrollment():
                self.enrollments.append(change)
                self.initial_devices |= change.initial_devices
            case DeviceRevocation():
                self.revoked_devices.add(change.index)
            case CertificateRevocation():
                self._minimum_serials[change.node] = change.minimum_serial
        return change

    def is_revoked(self, certificate: NodeCertificate) -> bool:
        return certificate.serial < self._minimum_serials.get(certificate.name, 0)

    def get_devices(self, node: str, initial_devices: range) -> Container[int]:
        enrolled = frozenset(
            change.spec.index for change in self.enrollments if change.node == node
        )
        if enrolled or any(index in initial_devices for index in self.revoked_devices):
            return DeviceGrant(initial_devices, enrolled, self.revoked_devices)
        return initial_devices

    def get_peers(self, node: str, configured_peers: Mapping[str, str]) -> dict[str, str]:
        """Return the address of each node that `node` must dial."""
        peers = dict(configured_peers)
        for change in self._changes:
            match change:
                case Enrollment() if change.node == node:
                    peers = change.addresses | peers
                case Enrollment() if node in change.addresses:
                    peers.setdefault(change.node, change.addresses[change.node])
                case CertificateRevocation(has_successor=False):
                    peers.pop(change.node, None)
                case CertificateRevocation(new_address=str(address)) if change.node in peers:
                    peers[change.node] = address
        peers.pop(node, None)
        return peers

    def apply_to_specs(self, node: str, initial_specs: list[DeviceSpec]) -> list[DeviceSpec]:
        """Return the devices that `node` hosts now, with their present neighbors."""
        specs = {spec.index: spec for spec in initial_specs}
        specs |= {
            change.spec.index: change.spec for change in self.enrollments if change.node == node
        }
        added_neighbors: dict[int, set[int]] = {}
        for change in self.enrollments:
            for neighbor in change.spec.neighbors:
                added_neighbors.setdefault(neighbor, set()).add(change.spec.index)
        revoked = self.revoked_devices
        for index, spec in specs.items():
            if index in added_neighbors or not revoked.isdisjoint(spec.neighbors):
                neighbors = {*spec.neighbors, *added_neighbors.get(index, ())} - revoked
                specs[index] = replace(spec, neighbors=tuple(sorted(neighbors)))
        return [spec for index, spec in specs.items() if index not in revoked]
