"""Frames: batches of device-to-device messages between two nodes, encoded as MessagePack."""

from collections.abc import Sequence

import msgspec

from meshfl.errors import ProtocolError
from meshfl.protocol.messages import Message

WIRE_FORMAT_VERSION = 1
MAX_FRAME_BYTES = 16 << 20

# Source device index, target device index, message.
Envelope = tuple[int, int, Message]

encode_message = msgspec.msgpack.Encoder().encode
_decoder = msgspec.msgpack.Decoder(list[Envelope])


def encode_frames(envelopes: Sequence[Envelope]) -> list[bytes]:
    frame = encode_message(envelopes)
    if len(frame) <= MAX_FRAME_BYTES:
        return [frame]
    assert len(envelopes) > 1, f"a message of {len(frame)} bytes exceeds MAX_FRAME_BYTES"
    middle = len(envelopes) // 2
    return encode_frames(envelopes[:middle]) + encode_frames(envelopes[middle:])


def decode_frame(frame: bytes) -> list[Envelope]:
    if len(frame) > MAX_FRAME_BYTES:
        raise ProtocolError(f"frame of {len(frame)} bytes exceeds {MAX_FRAME_BYTES} bytes")
    try:
        return _decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error
