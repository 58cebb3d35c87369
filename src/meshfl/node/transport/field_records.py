"""The records of a field session: a kind, the sender's count of signed changes, and a payload."""

from enum import IntEnum

from meshfl.errors import ProtocolError

# The first byte holds the kind, and in these low bits the length of the count that follows.
COUNT_LENGTH_BITS = 3


class RecordKind(IntEnum):
    # A datagram of the link layer.
    HOST = 0
    # The sender's wire format and settings. Every release must keep this record's encoding.
    INCOMPATIBLE = 1
    # A message of change_exchange.
    CHANGE = 2
    # A message of duplicates.
    DUPLICATE = 3
    # The sender refuses the receiver's certificate as revoked.
    REVOKED = 4
    # A frame of meshfl.host.border_router.
    BORDER = 5
    # A later authority, or a later certificate of either end; see meshfl.node.renewals.
    RENEWAL = 6


def encode_record(kind: RecordKind, change_count: int, payload: bytes = b"") -> bytes:
    count = change_count.to_bytes((change_count.bit_length() + 7) // 8)
    return bytes([kind << COUNT_LENGTH_BITS | len(count)]) + count + payload


def decode_record(record: bytes) -> tuple[RecordKind, int, bytes]:
    kind, count_length = divmod(record[0], 1 << COUNT_LENGTH_BITS)
    if kind >= len(RecordKind):
        raise ProtocolError(f"unknown record kind {kind}")
    end = 1 + count_length
    return RecordKind(kind), int.from_bytes(record[1:end]), record[end:]
