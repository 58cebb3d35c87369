"""The body of one device's enrollment, which travels outside the chain of signed changes.

The chain holds only an EnrollmentRange. Each body is signed together with the chain hash after that
change, so a node can verify it alone, and it is valid on no other branch. For example, the new node
`node-9` gives its body to the nodes of its neighbors, and they learn its address and its links.
"""

from collections.abc import Callable, Sequence
from hashlib import sha256

from msgspec import MsgspecError, Struct, msgpack
from msgspec.structs import replace

from meshfl.errors import ProtocolError
from meshfl.node.changes import (
    CHAIN_HASH_BYTES,
    NODE_NUMBER_LIMIT,
    Enrollment,
    EnrollmentRange,
    NodeContact,
    format_node_name,
)
from meshfl.protocol.index_gaps import decode_set, encode_set
from meshfl.protocol.settings import DeviceSpec

PAYLOAD_PREFIX = b"meshfl enrollment v1\n"
# Before its key and its signature are added. It must then fit into one datagram of an Offer.
MAX_BODY_BYTES = 850


class EnrollmentBody(Struct, frozen=True, array_like=True):
    """A new device on a new node, whose certificates grant its index."""

    # Without its neighbors.
    spec: DeviceSpec
    # From encode_set: the neighbors of lower index, and the numbers of their nodes.
    neighbors: bytes
    neighbor_nodes: bytes
    node: int
    address: str
    # Encoded by meshfl.admin for other copies of the operator's directory.
    new_node: bytes
    # The number of the EnrollmentRange, and the chain hash that includes it.
    sequence: int = 0
    chain_hash: bytes = b""

    def list_nodes(self) -> list[int]:
        """Return the numbers of the nodes that need this body."""
        return [self.node, *decode_set(self.neighbor_nodes, NODE_NUMBER_LIMIT)]

    def build_enrollment(self) -> Enrollment:
        name, index = format_node_name(self.node), self.spec.index
        return Enrollment(
            self.sequence,
            replace(self.spec, neighbors=tuple(decode_set(self.neighbors))),
            name,
            dict.fromkeys(map(format_node_name, self.list_nodes()), "") | {name: self.address},
            {name: (index, index + 1)},
        )


def build_body(
    spec: DeviceSpec, get_contact: Callable[[int], NodeContact], new_node: bytes
) -> EnrollmentBody:
    """`get_contact` returns the node of a device index."""
    host = get_contact(spec.index)
    return EnrollmentBody(
        replace(spec, neighbors=()),
        encode_set(spec.neighbors),
        encode_set(get_contact(index).number for index in spec.neighbors),
        host.number,
        host.address,
        new_node,
    )


def build_enrollment_range(
    sequence: int, bodies: Sequence[EnrollmentBody], first_serial: int
) -> EnrollmentRange:
    first, digest = bodies[0], sha256(msgpack.encode(bodies)).digest()[:CHAIN_HASH_BYTES]
    return EnrollmentRange(
        sequence, len(bodies), first.spec.index, first.node, first_serial, digest
    )


def sign_body(
    body: EnrollmentBody, sequence: int, chain_hash: bytes, sign_payload: Callable[[bytes], bytes]
) -> bytes:
    encoded = msgpack.encode(replace(body, sequence=sequence, chain_hash=chain_hash))
    return msgpack.encode((encoded, sign_payload(PAYLOAD_PREFIX + encoded)))


_SIGNED_DECODER = msgpack.Decoder(tuple[bytes, bytes])
_BODY_DECODER = msgpack.Decoder(EnrollmentBody)


def open_body(
    signed_body: bytes, verify_signature: Callable[[bytes, bytes], None]
) -> EnrollmentBody:
    try:
        encoded, signature = _SIGNED_DECODER.decode(signed_body)
        verify_signature(PAYLOAD_PREFIX + encoded, signature)
        return _BODY_DECODER.decode(encoded)
    except (MsgspecError, UnicodeDecodeError):
        raise ProtocolError("the body of an enrollment is malformed") from None
