"""Encodes a model as its difference from an earlier one of the same length.

A delta is a bitmap of the blocks that differ, followed by those blocks. It leaves out the file's
header and the tensors that a round did not change. Unlike compression, it keeps the remaining bytes
searchable by `meshfl audit`.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import ProtocolError

# A safetensors header is padded to this size. The bitmap then takes 1/64 of the model's length.
BLOCK_BYTES = 8


def encode_delta(data: bytes, base: bytes) -> bytes:
    """`base` has the length of `data`."""
    blocks = _split_blocks(data)
    is_changed = (blocks != _split_blocks(base)).any(axis=1)
    return b"".join([np.packbits(is_changed).tobytes(), blocks[is_changed].tobytes()])


def decode_delta(delta: bytes, base: bytes) -> bytes:
    """Raise ProtocolError if `delta` is malformed."""
    blocks, values = _split_blocks(base).copy(), np.frombuffer(delta, np.uint8)
    bitmap, changed_blocks = np.split(values, [(len(blocks) + 7) // 8])
    is_changed = np.unpackbits(bitmap, count=len(blocks)).astype(bool)
    if len(changed_blocks) != np.count_nonzero(is_changed) * BLOCK_BYTES:
        raise ProtocolError(f"a model delta of {len(delta)} bytes does not match its bitmap")
    blocks[is_changed] = changed_blocks.reshape(-1, BLOCK_BYTES)
    return blocks.tobytes()[: len(base)]


def _split_blocks(data: bytes) -> NDArray[np.uint8]:
    return np.frombuffer(data + bytes(-len(data) % BLOCK_BYTES), np.uint8).reshape(-1, BLOCK_BYTES)
