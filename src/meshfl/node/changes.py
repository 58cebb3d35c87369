"""Signed changes to the provisioned devices and to the fleet's policy.

The operator numbers each change, links it to its predecessors by hash, and signs it. Nodes apply
the changes in that order and pass them on, which needs no consensus.
"""

import hashlib
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import accumulate
from typing import Annotated, NamedTuple, Protocol, TypeVar

from msgspec import Meta, MsgspecError, Raw, Struct, msgpack
from pyroaring import AbstractBitMap

from meshfl.errors import ProtocolError
from meshfl.node.authorities import Retirement, Successor
from meshfl.protocol.borders import BorderLink
from meshfl.protocol.index_gaps import decode_set, encode_set
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.policy import Directive, UnknownDirective
from meshfl.protocol.settings import DeviceSpec

# Starts every signed payload: it versions the format, and no certificate starts like it.
PAYLOAD_PREFIX = b"meshfl change v1\n"
# Only the holder of the signing key could exploit a collision, so a truncated SHA-256 suffices.
CHAIN_HASH_BYTES = 16
NODE_NUMBER_LIMIT = (1 << 32) - 1
# A body is deflated if that makes it shorter. No MessagePack map starts with this byte.
_ZLIB_PREFIX = b"\x78"


class SignedChanges(Protocol):
    """By sequence number."""

    def __len__(self) -> int: ...

    def __getitem__(self, sequence: int, /) -> bytes: ...

    def append(self, signed_change: bytes, /) -> None: ...

    def pop(self) -> object: ...


class ChainLink(Struct, frozen=True, kw_only=True, omit_defaults=True, tag_field="type"):
    # The chain hash of all earlier changes. None in a change of release 0.2 or earlier.
    parent_hash: bytes | None = None
    # Rises each time that the operator resolves a conflict; see meshfl.node.change_chain.
    term: int = 0


class BaseChange(ChainLink, frozen=True):
    sequence: Annotated[int, Meta(ge=0)]


class Enrollment(BaseChange, frozen=True, tag="enrollment"):
    """`node` hosts a new device. `addresses` covers that node and those of its neighbors."""

    spec: DeviceSpec
    node: str
    addresses: dict[str, str]
    # The half-open range of indexes that the certificate of each of those nodes grants.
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
    # Encoded by meshfl.admin for other copies of the operator's directory.
    new_nodes: bytes = b""
    # From encode_indexes: the devices whose incarnation becomes `minimum_serial`. Releases up to
    # 0.3 list none.
    devices: bytes = b""


class LinkChange(BaseChange, frozen=True, tag="link"):
    """Adds or removes a mesh link. The dictionaries cover the nodes of both devices."""

    devices: tuple[int, int]
    is_added: bool
    # Whether any link joins the two nodes afterwards.
    are_peers: bool
    addresses: dict[str, str]
    initial_devices: dict[str, tuple[int, int]]


class BorderChange(BaseChange, frozen=True, tag="border"):
    """This region's ends of border links, and news of the foreign nodes that they lead to."""

    added: list[BorderLink]
    removed: list[BorderLink]
    addresses: dict[str, str] = {}
    # As in CertificateRevocation, for foreign nodes that were replaced or revoked.
    minimum_serials: dict[str, int] = {}
    # All other regions whose devices are revoked. None keeps the earlier list.
    revoked_regions: list[str] | None = None


class EnrollmentBatch(BaseChange, frozen=True, tag="enrollments"):
    """Enrollments that every node receives, such as those on a node that is already running.

    Each spec names its neighbors of lower index.
    """

    # Encoded, since most nodes need none of them.
    specs: list[Raw]
    device_nodes: dict[int, str]
    # May omit the nodes that only a new node dials, since its own directory lists them.
    addresses: dict[str, str]
    # Omits empty ranges.
    initial_devices: dict[str, tuple[int, int]]
    # As in CertificateRevocation.
    new_nodes: bytes = b""


class EnrollmentRange(BaseChange, frozen=True, tag="enrollment-range"):
    """Assigns `count` consecutive indexes, node numbers and serial numbers to one-device nodes.

    Their bodies are outside the chain; see meshfl.node.enrollments.
    """

    count: int
    first_index: int
    first_node: int
    first_serial: int
    # Of the bodies, so that different enrollments never have one chain hash.
    digest: bytes

    @property
    def indexes(self) -> range:
        return range(self.first_index, self.first_index + self.count)

    def get_node(self, index: int) -> int:
        return self.first_node + index - self.first_index


class RevocationBatch(BaseChange, frozen=True, tag="revocations"):
    """The RevocationSet of releases up to 0.4.0, which lists every node."""

    indexes: list[int]
    nodes: list[str]
    minimum_serial: int


class RevocationSet(BaseChange, frozen=True, tag="revocation-set"):
    """Revokes devices, and the certificates of the nodes that have no device left.

    A certificate that grants only one index is revoked with that device, so a one-device node costs
    no further bit. Each set is from encode_set.
    """

    devices: bytes
    minimum_serial: int
    # The numbers of the other revoked nodes.
    nodes: bytes = b""
    # Those of `devices` whose certificate stays valid, since its node has further devices.
    spared: bytes = b""

    def list_revoked_grants(self) -> AbstractBitMap:
        return decode_set(self.devices) - decode_set(self.spared)


class PolicyChange(BaseChange, frozen=True, tag="policy"):
    """Takes effect with the first epoch whose proposer knows it."""

    directive: Directive
    # With ResolveConflict, the encoded BranchRevocations that the operator knows.
    branch_revocations: tuple[bytes, ...] = ()
    # With ResolveConflict: each index that another branch replaced gets `incarnation`. Release
    # 0.4.0 listed the known ones in `devices`, from encode_indexes.
    devices: bytes = b""
    incarnation: int = 0
    # Counts down to 1 over a ResolveConflict and the directives that were signed with it.
    remaining_count: int = 0


class AuthorityChange(BaseChange, frozen=True, tag="authority"):
    """A step of a rotation. It takes effect on any branch; see meshfl.node.authorities."""

    successor: Successor
    retirement: Retirement
    # As in PolicyChange, since no peer can pass on one that a retired authority has signed.
    branch_revocations: tuple[bytes, ...] = ()


SingleChange = (
    PolicyChange
    | AuthorityChange
    | Enrollment
    | DeviceReset
    | DeviceRevocation
    | CertificateRevocation
    | LinkChange
    | BorderChange
)
Change = SingleChange | EnrollmentBatch | EnrollmentRange | RevocationBatch | RevocationSet


class _ChangeHeader(Struct, frozen=True):
    """The fields that every change has, in every release."""

    sequence: Annotated[int, Meta(ge=0)]
    parent_hash: bytes
    term: int = 0


T = TypeVar("T")
_HEADER_DECODER = msgpack.Decoder(_ChangeHeader)
_SIGNED_DECODER = msgpack.Decoder(tuple[memoryview, bytes])
_CHANGE_DECODER: "msgpack.Decoder[Change]" = msgpack.Decoder(Change)


class NodeContact(NamedTuple):
    number: int
    name: str
    address: str
    initial_devices: tuple[int, int]


def format_node_name(node: int) -> str:
    return f"node-{node}"


def build_enrollment_batch(
    sequence: int,
    specs: Sequence[DeviceSpec],
    get_contact: Callable[[int], NodeContact],
    new_nodes: bytes = b"",
) -> EnrollmentBatch:
    """`get_contact` returns the node of a device index. `new_nodes` know their peers already."""
    hosts = {i: get_contact(i) for spec in specs for i in (spec.index, *spec.neighbors)}
    new_numbers = msgpack.decode(new_nodes) if new_nodes else {}
    listed = [hosts[spec.index] for spec in specs]
    for spec in specs:
        if hosts[spec.index].number not in new_numbers:
            listed += map(hosts.__getitem__, spec.neighbors)
    return EnrollmentBatch(
        sequence,
        [Raw(msgpack.encode(spec)) for spec in specs],
        {index: node.name for index, node in hosts.items()},
        {node.name: node.address for node in listed},
        {node.name: node.initial_devices for node in listed if range(*node.initial_devices)},
        new_nodes,
    )


def build_revocation_set(
    sequence: int,
    indexes: Collection[int],
    get_contact: Callable[[int], NodeContact],
    emptied_nodes: Collection[int],
    minimum_serial: int,
) -> RevocationSet:
    """`emptied_nodes` holds the numbers of the nodes that have no device left."""
    contacts = ((index, get_contact(index)) for index in indexes)
    granted = {i: node.number for i, node in contacts if node.initial_devices == (i, i + 1)}
    return RevocationSet(
        sequence,
        encode_set(indexes),
        minimum_serial,
        encode_set(set(emptied_nodes).difference(granted.values())),
        encode_set(index for index, node in granted.items() if node not in emptied_nodes),
    )


def decode_specs(batch: EnrollmentBatch) -> Iterator[DeviceSpec]:
    return map(msgpack.Decoder(DeviceSpec).decode, batch.specs)


def split_change(change: Change, own_node: str | None) -> Iterator[SingleChange]:
    """With `own_node`, omit a batch of enrollments that does not name it.

    Omit the bodies of an EnrollmentRange, and the certificates that a RevocationSet does not list.
    """
    match change:
        case EnrollmentRange():
            pass
        case RevocationSet(sequence, devices, minimum_serial, node_numbers):
            names = list(map(format_node_name, decode_set(node_numbers, NODE_NUMBER_LIMIT)))
            batch = RevocationBatch(sequence, list(decode_set(devices)), names, minimum_serial)
            yield from split_change(batch, own_node)
        case EnrollmentBatch() if own_node not in (None, *change.device_nodes.values()):
            pass
        case EnrollmentBatch(sequence, _, device_nodes, addresses, ranges):
            for spec in decode_specs(change):
                nodes = [device_nodes[index] for index in (spec.index, *spec.neighbors)]
                yield Enrollment(
                    sequence,
                    spec,
                    nodes[0],
                    {node: addresses.get(node, "") for node in nodes},
                    {node: ranges[node] for node in nodes if node in ranges},
                )
        case RevocationBatch(sequence, indexes, nodes, minimum_serial):
            yield from (DeviceRevocation(sequence, index) for index in indexes)
            for node in nodes:
                yield CertificateRevocation(sequence, node, minimum_serial, has_successor=False)
        case _:
            yield change


def sign_change(change: Change, sign_payload: Callable[[bytes], bytes]) -> bytes:
    body = msgpack.encode(change)
    body = min(body, zlib.compress(body), key=len)
    return msgpack.encode((body, sign_payload(PAYLOAD_PREFIX + body)))


def issues_identity(change: Change) -> bool:
    """Return whether the change allocates a device index, or comes with a new certificate."""
    if isinstance(change, CertificateRevocation):
        return change.has_successor
    return isinstance(change, Enrollment | EnrollmentBatch | EnrollmentRange)


def list_issued_serials(change: Change) -> list[int]:
    """Return the serial numbers of the keys that the change comes with, or accepts."""
    if isinstance(change, EnrollmentRange):
        return list(range(change.first_serial, change.first_serial + change.count))
    if isinstance(change, EnrollmentBatch) and change.new_nodes:
        return [serial for _, serial, *_ in msgpack.decode(change.new_nodes).values()]
    if isinstance(change, CertificateRevocation) and change.has_successor:
        return [change.minimum_serial]
    if isinstance(change, BorderChange):
        return list(change.minimum_serials.values())
    return []


def map_incarnations(change: Change) -> dict[int, int]:
    """Return, by device index, the incarnations that `change` assigns."""
    if isinstance(change, CertificateRevocation):
        return dict.fromkeys(decode_indexes(change.devices), change.minimum_serial)
    if isinstance(change, PolicyChange):
        return dict.fromkeys(decode_indexes(change.devices), change.incarnation)
    return {}


def skip_verification(payload: bytes, signature: bytes) -> None:
    """The `verify_signature` for changes from a trusted source."""


def open_change(signed_change: bytes, verify_signature: Callable[[bytes, bytes], None]) -> Change:
    body, signature = _decode_part(signed_change, _SIGNED_DECODER)
    verify_signature(PAYLOAD_PREFIX + body, signature)
    try:
        encoded = zlib.decompress(body) if body[:1] == _ZLIB_PREFIX else bytes(body)
    except zlib.error:
        raise ProtocolError("the signed change is malformed") from None
    try:
        return _decode_part(encoded, _CHANGE_DECODER)
    except ProtocolError:
        # The operator has signed it with a later release. Later changes must still spread.
        header = _decode_part(encoded, _HEADER_DECODER)
    return PolicyChange(
        header.sequence, UnknownDirective(), parent_hash=header.parent_hash, term=header.term
    )


def compute_chain_hash(parent_hash: bytes, signed_change: bytes | memoryview) -> bytes:
    """The hash omits the signature, which differs each time that one body is signed."""
    digest = hashlib.sha256(parent_hash)
    digest.update(_decode_part(signed_change, _SIGNED_DECODER)[0])
    return digest.digest()[:CHAIN_HASH_BYTES]


def get_term(signed_changes: Sequence[bytes]) -> int:
    return open_change(signed_changes[-1], skip_verification).term if signed_changes else 0


def list_chain_hashes(signed_changes: Iterable[bytes | memoryview]) -> list[bytes]:
    """Return the chain hash of each prefix, by its length."""
    return list(accumulate(signed_changes, compute_chain_hash, initial=b""))


def _decode_part(data: bytes | memoryview, decoder: "msgpack.Decoder[T]") -> T:
    try:
        return decoder.decode(data)
    except MsgspecError:
        raise ProtocolError("the signed change is malformed") from None
