"""The messages of meshfl.node.transport.change_exchange and enrollment_exchange."""

from typing import Annotated

from msgspec import Meta, MsgspecError, msgpack

from meshfl.errors import ProtocolError
from meshfl.node.changes import CHAIN_HASH_BYTES
from meshfl.node.enrollment_store import HolderList
from meshfl.protocol.wire import Count, WireStruct

# Upper bounds of what the encoding adds to a Chunk, and to each of its parts.
CHUNK_OVERHEAD_BYTES = 56
PART_OVERHEAD_BYTES = 5
# The same for a Status without a mismatch, and for a Delivery.
STATUS_OVERHEAD_BYTES = 100
DELIVERY_OVERHEAD_BYTES = 80
SEARCH_SECONDS = 3600

ChainHash = Annotated[bytes, Meta(max_length=CHAIN_HASH_BYTES)]


class Mismatch(WireStruct, frozen=True):
    """The chains differ at or before change `sequence`. The sender's hashes before and after it."""

    sequence: Count
    parent_hash: ChainHash
    hash: ChainHash


class Claim(WireStruct, frozen=True):
    """The attributes of the sender's ChangeChain."""

    term: Count
    change_count: Count
    head_hash: ChainHash
    identity_count: Count = 0
    mismatch: Mismatch | None = None
    branch_revocation_count: Count = 0
    branch_digest: int = 0


EMPTY_CLAIM = Claim(0, 0, b"")


class Status(WireStruct, frozen=True, tag=0):
    """Revisions number the claims of one direction of a session. Only a claim gets a reply."""

    acknowledged_revision: Count
    revision: Count = 0
    claim: Claim | None = None
    # The last changes of the claimed chain, if the receiver probably lacks exactly these.
    changes: tuple[bytes, ...] = ()


class Request(WireStruct, frozen=True, tag=1):
    """Asks for the changes from byte `offset` of change `sequence` on."""

    # A receiver whose chain has other values ignores the request.
    term: Count
    sequence: Count
    parent_hash: ChainHash
    offset: Count = 0


class Chunk(WireStruct, frozen=True, tag=2):
    """Encoded signed changes, in answer to a Request."""

    request: Request
    # Each part ends a change, except the last one if `is_truncated`.
    parts: list[bytes]
    is_truncated: bool = False


class RevocationRequest(WireStruct, frozen=True, tag=3):
    """Asks for the receiver's encoded BranchRevocation number `position`, from byte `offset` on."""

    position: Count = 0
    offset: Count = 0


class RevocationChunk(WireStruct, frozen=True, tag=4):
    """A part of a revocation, in answer to a RevocationRequest."""

    request: RevocationRequest
    part: bytes
    is_truncated: bool = False


class Offer(WireStruct, frozen=True, tag=5):
    """Gives the list of holders of some enrollments, with or without their bodies."""

    serial: Count
    holder_list: HolderList
    # From encode_set: the device indexes of those without.
    indexes: bytes
    bodies: list[bytes]


class Search(WireStruct, frozen=True, tag=6):
    """Asks for the enrollment bodies of some devices."""

    serial: Count
    number: Count
    # From encode_set: device indexes.
    query: bytes
    # The remaining time.
    seconds: Annotated[int, Meta(ge=0, le=SEARCH_SECONDS)] = 0


class SearchResult(WireStruct, frozen=True, tag=7):
    """The enrollment bodies that a Search found."""

    serial: Count
    number: Count
    bodies: list[bytes]


class Receipt(WireStruct, frozen=True, tag=8):
    """Acknowledges an Offer."""

    serial: Count
    # From encode_set: those `indexes` of an Offer whose bodies the sender must hold, but lacks.
    missing: bytes = b""


Delivery = Offer | Search | SearchResult
ExchangeMessage = (
    Status | Request | Chunk | RevocationRequest | RevocationChunk | Delivery | Receipt
)

encode_exchange_message = msgpack.Encoder().encode
_DECODER: msgpack.Decoder[ExchangeMessage] = msgpack.Decoder(ExchangeMessage)


def decode_exchange_message(data: bytes) -> ExchangeMessage:
    try:
        return _DECODER.decode(data)
    except (MsgspecError, UnicodeDecodeError, RecursionError):
        raise ProtocolError("malformed message about signed changes") from None
