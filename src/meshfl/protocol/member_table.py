"""The part of an epoch that names the cluster that counts each device: one label per index.

A label is a cluster index, such an index plus FORMER_MEMBER_OFFSET, SELF_ASSIGNED, UNCOUNTED or
UNKNOWN. An empty table has UNKNOWN for every device, and any other has UNCOUNTED beyond its end.
"""

import zlib
from array import array
from functools import lru_cache

import numpy as np
from msgspec import DecodeError, msgpack
from numpy.typing import NDArray
from pyroaring import AbstractBitMap, BitMap

from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.settings import MAX_DEVICE_COUNT

# The device was a member of the cluster until `meshfl recover`, and no cluster counts it since.
FORMER_MEMBER_OFFSET = 128
# The cluster that the device's signature selected in the fleet's first survey counts it, or that
# cluster's successor. Only release 0.5 gives this label.
SELF_ASSIGNED = 253
# No cluster counts the device.
UNCOUNTED = 254
# Any one cluster may count the device. Releases up to 0.4 and new generations give this label.
UNKNOWN = 255
UNLABELED = SELF_ASSIGNED, UNKNOWN
# A run of changed labels takes about as many bytes as 5 labels, and far longer to encode.
MIN_LABELS_PER_RUN = 16


def resize_table(table: bytes, length: int, padding: int = UNCOUNTED) -> NDArray[np.uint8]:
    """Return a writable copy of the first `length` labels."""
    return np.frombuffer(table[:length].ljust(length, bytes([padding])), np.uint8).copy()


def find_indexes(is_selected: NDArray[np.bool_]) -> BitMap:
    return BitMap(array("I", np.flatnonzero(is_selected).astype(np.uint32).tobytes()))


def list_indexes(devices: AbstractBitMap) -> NDArray[np.uint32]:
    return np.asarray(devices.to_array(), np.uint32)


@lru_cache(maxsize=4)
def compress_table(table: bytes, base: bytes) -> bytes:
    """Encode `table` for a receiver that holds `base`: its length, and the changed labels."""
    labels = np.frombuffer(table, np.uint8)
    is_changed = labels != resize_table(base, len(table), UNKNOWN)
    if MIN_LABELS_PER_RUN * np.count_nonzero(is_changed[1:] > is_changed[:-1]) > len(table):
        is_changed[:] = True
    runs = encode_runs(find_indexes(is_changed)) if is_changed.any() else b""
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, strategy=zlib.Z_RLE)
    deflated = compressor.compress(labels[is_changed].tobytes()) + compressor.flush()
    return msgpack.encode((len(table), runs, deflated))


def expand_table(compressed: bytes, base: bytes) -> bytes:
    """Invert compress_table. Raise ValueError if `compressed` is malformed."""
    try:
        length, runs, deflated = msgpack.decode(compressed, type=tuple[int, bytes, bytes])
        changes = zlib.decompressobj(-zlib.MAX_WBITS).decompress(deflated, MAX_DEVICE_COUNT)
    except (DecodeError, zlib.error) as error:
        raise ValueError(f"malformed member table: {error}") from error
    if not 0 <= length <= MAX_DEVICE_COUNT:
        raise ValueError(f"a member table has length {length}, expected 0 to {MAX_DEVICE_COUNT}")
    indexes = decode_runs(runs, length) if runs else BitMap()
    if len(indexes) != len(changes):
        raise ValueError(f"a member table has {len(changes)} labels for {len(indexes)} indexes")
    labels = resize_table(base, length, UNKNOWN)
    labels[list_indexes(indexes)] = np.frombuffer(changes, np.uint8)
    return labels.tobytes()
