"""Byte formats of updates and models. Decoders raise ValueError for malformed bytes.

An update is a 4-byte header (format version, encoding, 2-byte model tag), its weight as a
little-endian float32, and the weighted sum of the devices' vectors in the named encoding:
0 is float32; 1 is a float32 unit followed by int16 multiples of it. The latter is as large as
float16, more precise, and faster to convert (journal/update-encoding.md). Encoding 2 is a uint32
count, then the mean instead of the sum: the upper 3 bytes of each float32, without trailing zeros.
The model tag identifies the settings under which the update was computed.
"""

import struct
from collections.abc import Mapping
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import ArrayLike, NDArray
from safetensors import SafetensorError

Parameters = Mapping[str, NDArray[Any]]

UPDATE_FORMAT_VERSION = 1
MODEL_FORMAT_VERSION = 1
# Files of `linear` from releases 0.2 to 0.4 have this tensor, which the analog network replaces.
_RESIDUAL_TENSOR = "residual"
# These tensors adapt one release's shipped network, whose digest is in a name. A file with other
# such tensors, or with none, opens with the initial ones: the shipped network, not yet adapted.
ADAPTER_PREFIX = "adapter_"
# Sums of more devices use float32, since 16 bits would round a single device's contribution away.
MAX_QUANTIZED_WEIGHT = 256

_FLOAT32_HEADER = bytes([UPDATE_FORMAT_VERSION, 0])
_INT16_HEADER = bytes([UPDATE_FORMAT_VERSION, 1])
_FLOAT24_HEADER = bytes([UPDATE_FORMAT_VERSION, 2])
NO_MODEL_TAG = bytes(2)
# Bounds the memory for the omitted zeros of an update. No frame holds more values.
_MAX_VALUE_COUNT = 1 << 23
_FLOAT32 = np.dtype("<f4")
_INT16 = np.dtype("<i2")
_MAX_MULTIPLE = np.iinfo(np.int16).max
# The unit of a vector of zeros.
_MIN_UNIT = 1e-30
_MODEL_METADATA = {"meshfl": str(MODEL_FORMAT_VERSION)}
_MODEL_HEADER_PREFIX = b'{"__metadata__":{"meshfl":"%d"}' % MODEL_FORMAT_VERSION


def encode_updates(
    vectors: NDArray[np.float32],
    *,
    quantize: bool,
    weight: float = 1,
    model_tag: bytes = NO_MODEL_TAG,
) -> list[bytes]:
    """Encode each row of `vectors` as one update."""
    if not quantize:
        prefix = _FLOAT32_HEADER + model_tag + struct.pack("<f", weight)
        return [prefix + row.tobytes() for row in vectors.astype(_FLOAT32, copy=False)]
    units = np.abs(vectors).max(axis=1, keepdims=True) / _MAX_MULTIPLE + _MIN_UNIT
    return [
        _INT16_HEADER + model_tag + struct.pack("<ff", weight, unit) + row.tobytes()
        for (unit,), row in zip(units.tolist(), _quantize_values(vectors, units), strict=True)
    ]


def _quantize_values(values: NDArray[np.float32], units: ArrayLike) -> NDArray[np.int16]:
    multiples = np.divide(values, units)
    return np.asarray(np.rint(multiples, out=multiples), _INT16)


def get_model_tag(update: bytes) -> bytes:
    return update[2:4] or NO_MODEL_TAG


def decode_update(update: bytes) -> NDArray[np.float32]:
    """Return the weight followed by the weighted sum. The array may be read-only."""
    header = update[:2]
    if header == _FLOAT32_HEADER and len(update) > 8:
        return np.frombuffer(update, _FLOAT32, -1, 4)
    if header == _INT16_HEADER and len(update) > 12:
        # Starting two bytes early leaves an element for the weight.
        total = np.frombuffer(update, _INT16, -1, 10).astype(np.float32)
        weight, unit = struct.unpack_from("<ff", update, 4)
        total *= unit
        total[0] = weight
        return total
    if header == _FLOAT24_HEADER and len(update) >= 12:
        return _decode_compact_update(update)
    raise ValueError(f"update of {len(update)} bytes is truncated or has unknown header {header!r}")


def compact_update(update: bytes) -> bytes:
    """Convert a float32 update to 24 bits per value. Return any other unchanged."""
    if update[:2] != _FLOAT32_HEADER:
        return update
    total = decode_update(update)
    # A term that rounding removes from a mean leaves it unbiased. From a sum, it would shrink it.
    mean = total[1 : (total != 0).tobytes().rfind(1) + 1] / total[0]
    values = bytearray((mean.view(np.uint32) + 0x80).astype("<u4", copy=False).data)
    del values[::4]
    header = _FLOAT24_HEADER + get_model_tag(update)
    return header + struct.pack("<fI", total[0], len(total) - 1) + values


def _decode_compact_update(update: bytes) -> NDArray[np.float32]:
    weight, value_count = struct.unpack_from("<fI", update, 4)
    stored_count, remainder = divmod(len(update) - 12, 3)
    if remainder or not stored_count <= value_count <= _MAX_VALUE_COUNT:
        raise ValueError(f"update of {len(update)} bytes states {value_count} values")
    total = np.zeros(1 + value_count, np.float32)
    # Each of these overlapping words starts one byte before a value.
    words = np.ndarray((stored_count,), "<u4", update, 11, (3,))
    np.bitwise_and(words, 0xFFFFFF00, out=total[1 : 1 + stored_count].view(np.uint32))
    total[0] = 1
    total *= weight
    return total


def encode_sum(total: NDArray[np.float32], operand: bytes) -> bytes:
    """Encode the result of arithmetic on decoded updates, of which `operand` was one."""
    model_tag = get_model_tag(operand)
    if operand[:2] == _INT16_HEADER and (weight := total.item(0)) <= MAX_QUANTIZED_WEIGHT:
        values = total[1:]
        # For one short row, `argmax` takes a third of the time of `max`.
        unit = abs(values.item(np.abs(values).argmax())) / _MAX_MULTIPLE + _MIN_UNIT
        multiples = _quantize_values(values, unit)
        return _INT16_HEADER + model_tag + struct.pack("<ff", weight, unit) + multiples.tobytes()
    return _FLOAT32_HEADER + model_tag + total.astype(_FLOAT32, copy=False).tobytes()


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
    if _RESIDUAL_TENSOR not in template:
        tensors.pop(_RESIDUAL_TENSOR, None)
    initial_adapter = {n: t for n, t in template.items() if n.startswith(ADAPTER_PREFIX)}
    if initial_adapter and not initial_adapter.keys() <= tensors.keys():
        tensors = {n: t for n, t in tensors.items() if not n.startswith(ADAPTER_PREFIX)}
        tensors |= {name: tensor.copy() for name, tensor in initial_adapter.items()}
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
