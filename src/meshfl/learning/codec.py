"""Byte formats of updates and models. Decoders raise ValueError for malformed bytes.

An update is a 4-byte header (format version, encoding, two zero bytes), its weight as a
little-endian float32, and the weighted sum of the devices' vectors in the named encoding.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

Parameters = Mapping[str, NDArray[Any]]

UPDATE_FORMAT_VERSION = 1
MODEL_FORMAT_VERSION = 1
# Sums of more devices use float32: the 11 significant bits of float16 would round a single
# device's contribution away.
MAX_FLOAT16_WEIGHT = 16

_FLOAT32_HEADER = bytes([UPDATE_FORMAT_VERSION, 0, 0, 0])
_FLOAT16_HEADER = bytes([UPDATE_FORMAT_VERSION, 1, 0, 0])
_FLOAT32 = np.dtype("<f4")
_FLOAT16 = np.dtype("<f2")
_UNIT_WEIGHT = np.ones(1, _FLOAT32).tobytes()
_MODEL_METADATA = {"meshfl": str(MODEL_FORMAT_VERSION)}
_MODEL_HEADER_PREFIX = b'{"__metadata__":{"meshfl":"%d"}' % MODEL_FORMAT_VERSION


def encode_updates(vectors: NDArray[np.float32], *, use_float16: bool) -> list[bytes]:
    """Encode each row of `vectors` as the update of one device, with weight 1."""
    header, dtype = (_FLOAT16_HEADER, _FLOAT16) if use_float16 else (_FLOAT32_HEADER, _FLOAT32)
    prefix = header + _UNIT_WEIGHT
    return [prefix + row.tobytes() for row in vectors.astype(dtype, copy=False)]


def decode_update(update: bytes) -> NDArray[np.float32]:
    """Return the weight followed by the weighted sum. The array may be read-only."""
    header = update[:4]
    if header == _FLOAT32_HEADER and len(update) > 8:
        return np.frombuffer(update, _FLOAT32, -1, 4)
    if header == _FLOAT16_HEADER and len(update) > 8:
        parts = np.frombuffer(update, _FLOAT32, 1, 4), np.frombuffer(update, _FLOAT16, -1, 8)
        return np.concatenate(parts, dtype=np.float32)
    raise ValueError(f"update of {len(update)} bytes is truncated or has unknown header {header!r}")


def encode_sum(total: NDArray[np.float32], operands: Sequence[bytes]) -> bytes:
    """Encode the result of arithmetic on decoded `operands`, in float16 only if they all were."""
    if all(operand[1] for operand in operands) and total[0] <= MAX_FLOAT16_WEIGHT:
        weight = total[:1].astype(_FLOAT32, copy=False)
        return _FLOAT16_HEADER + weight.tobytes() + total[1:].astype(_FLOAT16).tobytes()
    return _FLOAT32_HEADER + total.astype(_FLOAT32, copy=False).tobytes()


def encode_model(parameters: Parameters) -> bytes:
    tensors = {name: np.ascontiguousarray(tensor) for name, tensor in parameters.items()}
    return safetensors.numpy.save(tensors, _MODEL_METADATA)


def decode_model(model: bytes, template: Parameters) -> Parameters:
    """Return read-only parameters with the names, order, shapes and types of `template`."""
    if not model.startswith(_MODEL_HEADER_PREFIX, 8):
        raise ValueError(f"model is not a safetensors file of format {MODEL_FORMAT_VERSION}")
    try:
        tensors = safetensors.numpy.load(model)
    except (SafetensorError, KeyError) as error:
        raise ValueError(f"model is not a valid safetensors file: {error}") from error
    if _get_layout(tensors) != _get_layout(template):
        raise ValueError(f"model has tensors {_get_layout(tensors)}, not {_get_layout(template)}")
    if not is_finite(tensors):
        raise ValueError("model has a parameter that is not finite")
    for tensor in tensors.values():
        tensor.flags.writeable = False
    return {name: tensors[name] for name in template}


def is_finite(parameters: Parameters) -> bool:
    return all(np.isfinite(tensor).all() for tensor in parameters.values())


def _get_layout(parameters: Parameters) -> dict[str, str]:
    return {name: f"{tensor.dtype}{list(tensor.shape)}" for name, tensor in parameters.items()}
