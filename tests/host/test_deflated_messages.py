import zlib

import pytest

from meshfl.errors import ProtocolError
from meshfl.protocol.frames import MAX_FRAME_BYTES, decode_message, deflate_message, encode_message
from meshfl.protocol.round_messages import ModelTransfer


def test_a_deflated_message_is_decoded_and_never_longer():
    for model, max_bytes in ((bytes(1000), 30), (bytes(range(256)), 263)):
        deflated = deflate_message(encode_message(ModelTransfer(model)))
        assert len(deflated) <= max_bytes
        assert decode_message(deflated) == ModelTransfer(model)


def test_a_malformed_or_oversized_deflated_message_is_refused():
    encoded = encode_message(ModelTransfer(bytes(MAX_FRAME_BYTES)))
    oversized = b"\xc1" + zlib.compress(encoded, wbits=-zlib.MAX_WBITS)
    for deflated in (oversized, oversized[:100], oversized[:1] + b"\xff" * 8):
        with pytest.raises(ProtocolError, match="malformed"):
            decode_message(deflated)
