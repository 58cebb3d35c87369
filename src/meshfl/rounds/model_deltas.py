"""Encodes a model as its difference from an earlier one of the same length.

A delta is a bitmap of the blocks that differ, followed by those blocks. It leaves out the file's
header and the tensors that a round did not change. Unlike compression, it keeps the remaining bytes
searchable by `meshfl audit`.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import ProtocolError
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import Model, open_model
from meshfl.protocol.round_messages import ModelTransfer
from meshfl.protocol.wire import MAX_CLUSTER_COUNT

# A safetensors header is padded to this size. The bitmap then takes 1/64 of the model's length.
BLOCK_BYTES = 8
# Covers two commits, whose deltas reach every device. Those of a validation reach few.
CACHED_DELTA_COUNT = 2 * MAX_CLUSTER_COUNT


@ROUND_CACHES.cache_results(CACHED_DELTA_COUNT)
def build_transfer(model: Model, base: Model | None) -> ModelTransfer:
    """Return the shorter of the delta from `base` and the whole model."""
    if base is not None and len(base.data) == len(model.data):
        blocks = _split_blocks(model.data)
        is_changed = (blocks != _split_blocks(base.data)).any(axis=1)
        delta = np.packbits(is_changed).tobytes() + blocks[is_changed].tobytes()
        if len(delta) + len(base.hash) < len(model.data):
            return ModelTransfer(delta, base.hash)
    return ModelTransfer(model.data)


@ROUND_CACHES.cache_results(CACHED_DELTA_COUNT)
def apply_delta(delta: bytes, base: Model) -> Model:
    """Raise ProtocolError if `delta` is malformed."""
    blocks, values = _split_blocks(base.data).copy(), np.frombuffer(delta, np.uint8)
    bitmap, changed_blocks = np.split(values, [(len(blocks) + 7) // 8])
    is_changed = np.unpackbits(bitmap, count=len(blocks)).astype(bool)
    if len(changed_blocks) != np.count_nonzero(is_changed) * BLOCK_BYTES:
        raise ProtocolError(f"a model delta of {len(delta)} bytes does not match its bitmap")
    blocks[is_changed] = changed_blocks.reshape(-1, BLOCK_BYTES)
    return open_model(blocks.tobytes()[: len(base.data)])


def _split_blocks(data: bytes) -> NDArray[np.uint8]:
    return np.frombuffer(data + bytes(-len(data) % BLOCK_BYTES), np.uint8).reshape(-1, BLOCK_BYTES)
