"""Frames: batches of device-to-device messages between two nodes, encoded as MessagePack."""

import zlib
from collections.abc import Sequence
from functools import lru_cache
from typing import TypeVar

import msgspec

from meshfl.errors import ProtocolError
from meshfl.protocol.borders import BorderMessage
from meshfl.protocol.messages import Message
from meshfl.protocol.packets import Packet
from meshfl.protocol.wire import MAX_CLUSTER_COUNT, DeviceIndex

WIRE_FORMAT_VERSION = 5
MAX_FRAME_BYTES = 16 << 20
MAX_MODEL_BYTES = 2 << 20
# A message can span frames or packets. A cluster's sum holds an update and two models, and its
# validation three models.
MAX_MESSAGE_BYTES = 3 * MAX_CLUSTER_COUNT * MAX_MODEL_BYTES + MAX_FRAME_BYTES
# The largest frame on a field link: IPv6's least MTU of 1,280, less 48 for the IPv6 and UDP
# headers and 42 for the transport's record.
MAX_DATAGRAM_BYTES = 1190
# The content of a message that fills one datagram, with the headers of both.
MAX_PART_BYTES = MAX_DATAGRAM_BYTES - 90
# Deflating a shorter message saves under 10 bytes.
MIN_DEFLATED_BYTES = 200
# MessagePack never uses this byte.
_DEFLATED_PREFIX = b"\xc1"
# These start the frames of a message that spans several.
_FRAGMENT_PREFIX, _LAST_FRAGMENT_PREFIX = b"\xc1\0", b"\xc1\1"

# Source device index, target device index, message.
Envelope = tuple[int, int, Message]
WireEnvelope = tuple[int, int, Message | Packet]
# Each index is that of the device's own region.
BorderFrame = tuple[DeviceIndex, DeviceIndex, Packet]

encode_message = msgspec.msgpack.Encoder().encode
_decoder = msgspec.msgpack.Decoder(list[WireEnvelope])
_message_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
_border_frame_decoder = msgspec.msgpack.Decoder(BorderFrame)
_border_decoder: msgspec.msgpack.Decoder[BorderMessage] = msgspec.msgpack.Decoder(BorderMessage)
_T = TypeVar("_T")


def encode_frames(envelopes: Sequence[WireEnvelope]) -> list[bytes]:
    frame = encode_message(envelopes)
    if len(frame) <= MAX_FRAME_BYTES:
        return [frame]
    if len(envelopes) == 1:
        size = MAX_FRAME_BYTES - len(_FRAGMENT_PREFIX)
        *parts, last = (frame[start : start + size] for start in range(0, len(frame), size))
        return [*(_FRAGMENT_PREFIX + part for part in parts), _LAST_FRAGMENT_PREFIX + last]
    middle = len(envelopes) // 2
    return encode_frames(envelopes[:middle]) + encode_frames(envelopes[middle:])


def is_fragment(frame: bytes) -> bool:
    return frame.startswith((_FRAGMENT_PREFIX, _LAST_FRAGMENT_PREFIX))


def decode_frame(frame: bytes, fragments: bytearray | None = None) -> list[WireEnvelope]:
    """`fragments` holds the peer's incomplete message between calls. None permits no fragment."""
    if fragments is None or not is_fragment(frame):
        return _decode_bytes(_decoder, frame)
    if len(fragments) + len(frame) > MAX_MESSAGE_BYTES:
        raise ProtocolError(f"a message exceeds {MAX_MESSAGE_BYTES} bytes")
    fragments += frame[len(_FRAGMENT_PREFIX) :]
    if not frame.startswith(_LAST_FRAGMENT_PREFIX):
        return []
    joined = bytes(fragments)
    fragments.clear()
    return _decode_bytes(_decoder, joined, MAX_MESSAGE_BYTES)


@lru_cache(maxsize=16)
def deflate_message(encoded: bytes) -> bytes:
    """Return the shorter of two encodings that `decode_message` accepts."""
    if len(encoded) > MAX_FRAME_BYTES:
        return encoded
    deflated = zlib.compress(encoded, wbits=-zlib.MAX_WBITS)
    return min(encoded, _DEFLATED_PREFIX + deflated, key=len)


def decode_message(encoded: bytes) -> Message:
    return _decode_bytes(_message_decoder, _inflate_message(encoded), MAX_MESSAGE_BYTES)


def decode_border_frame(frame: bytes) -> BorderFrame:
    return _decode_bytes(_border_frame_decoder, frame)


def decode_border_message(encoded: bytes) -> BorderMessage:
    return _decode_bytes(_border_decoder, _inflate_message(encoded))


def _inflate_message(encoded: bytes) -> bytes:
    if encoded[:1] != _DEFLATED_PREFIX:
        return encoded
    try:
        return zlib.decompressobj(-zlib.MAX_WBITS).decompress(encoded[1:], MAX_FRAME_BYTES)
    except zlib.error as error:
        raise ProtocolError(f"malformed frame: {error}") from error


def _decode_bytes(
    decoder: msgspec.msgpack.Decoder[_T], frame: bytes, max_bytes: int = MAX_FRAME_BYTES
) -> _T:
    if len(frame) > max_bytes:
        raise ProtocolError(f"frame of {len(frame)} bytes exceeds {max_bytes} bytes")
    try:
        return decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error
