"""Sends a model as its delta from an earlier one, if that is shorter."""

from meshfl.protocol.block_deltas import decode_delta, encode_delta
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import Model, open_model
from meshfl.protocol.round_messages import ModelTransfer
from meshfl.protocol.wire import MAX_CLUSTER_COUNT

# Covers two commits, whose deltas reach every device. Those of a validation reach few.
CACHED_DELTA_COUNT = 2 * MAX_CLUSTER_COUNT


@ROUND_CACHES.cache_results(CACHED_DELTA_COUNT)
def build_transfer(model: Model, base: Model | None) -> ModelTransfer:
    """Return the shorter of the delta from `base` and the whole model."""
    if base is not None and len(base.data) == len(model.data):
        delta = encode_delta(model.data, base.data)
        if len(delta) + len(base.hash) < len(model.data):
            return ModelTransfer(delta, base.hash)
    return ModelTransfer(model.data)


@ROUND_CACHES.cache_results(CACHED_DELTA_COUNT)
def apply_delta(delta: bytes, base: Model) -> Model:
    """Raise ProtocolError if `delta` is malformed."""
    return open_model(decode_delta(delta, base.data))
