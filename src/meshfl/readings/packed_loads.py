"""A mutable series that keeps the three high bytes of each float32 load.

That is 16 significant bits, or a relative error under 0.004%. Forecasts read only 8 of them.
"""

import struct

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.series import Series

_LOAD_BYTES = 3
_KEPT_BITS = np.uint32(0xFFFFFF00)
_FLOAT_FORMAT = struct.Struct("<f")
_SPLIT_TYPE = np.dtype([("low", "u1"), ("high", f"V{_LOAD_BYTES}")])


def truncate_loads(loads: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `loads` as PackedLoads would."""
    return (loads.view(np.uint32) & _KEPT_BITS).view(np.float32)


class PackedLoads:
    __slots__ = ("_content", "end_step", "first_step")

    def __init__(self, series: Series) -> None:
        self.first_step, self.end_step = series.first_step, series.end_step
        # With a leading byte, each load is the high part of a little-endian 32-bit word.
        self._content = bytearray(1) + series.values.view(_SPLIT_TYPE)["high"].tobytes()

    def unpack_range(self, first_step: int, end_step: int) -> Series:
        """Return a copy of the stored steps from `first_step` up to a stored `end_step`."""
        first_step = max(first_step, self.first_step)
        offset = _LOAD_BYTES * (first_step - self.first_step)
        words = np.ndarray(end_step - first_step, "<u4", self._content, offset, _LOAD_BYTES).copy()
        words &= _KEPT_BITS
        return Series(first_step, words.view(np.float32))

    def set_load(self, step: int, load_kw: float) -> None:
        offset = 1 + _LOAD_BYTES * (step - self.first_step)
        self._content[offset : offset + _LOAD_BYTES] = _FLOAT_FORMAT.pack(load_kw)[1:]
