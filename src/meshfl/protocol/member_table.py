"""The part of an epoch that names the cluster that counts each device: one label per index.

A label is a cluster index, UNCOUNTED or UNKNOWN. An empty table has UNKNOWN for every device, and
any other has UNCOUNTED beyond its end.
"""

import zlib
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from meshfl.protocol.settings import MAX_DEVICE_COUNT

# No cluster counts the device.
UNCOUNTED = 254
# Any one cluster may count the device.
UNKNOWN = 255


def resize_table(table: bytes, length: int) -> NDArray[np.uint8]:
    """Return a writable copy of the first `length` labels."""
    return np.frombuffer(table[:length].ljust(length, bytes([UNCOUNTED])), np.uint8).copy()


@lru_cache(maxsize=4)
def compress_table(table: bytes, base: bytes) -> bytes:
    """Encode `table` for a receiver that holds `base`. An unchanged range shrinks to 0.1%."""
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    return compressor.compress(_xor_tables(table, base)) + compressor.flush()


def expand_table(compressed: bytes, base: bytes) -> bytes:
    """Invert compress_table. Raise ValueError if `compressed` is malformed."""
    try:
        return _xor_tables(zlib.decompressobj().decompress(compressed, MAX_DEVICE_COUNT), base)
    except zlib.error as error:
        raise ValueError(f"malformed member table: {error}") from error


def _xor_tables(table: bytes, base: bytes) -> bytes:
    return (np.frombuffer(table, np.uint8) ^ resize_table(base, len(table))).tobytes()
