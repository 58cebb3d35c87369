"""Turns error codes into gaps: exact values that are far above all other readings of a device.

For example, 65535 among readings under 60 kW is a code, however often it recurs. A switched load of
that size would vary from one reading to the next, and leave partial steps between both levels. The
network cannot learn this difference, since it is free of scale: to it, a daily code is a timer.
"""

import numpy as np

from meshfl.learning.arrays import Floats, count_steps

# A code exceeds every other magnitude, plus _STANDBY_KW, by this factor. The sum keeps a constant
# load of under 300 kW with a tiny standby load from counting as a code.
_MIN_CODE_RATIO, _STANDBY_KW = 30, 10
_MAX_CODE_COUNT = 2


def remove_error_codes(values: Floats, min_remaining_count: int = 1) -> None:
    """Replace the codes in `values`, [device, step] in kW, with NaN.

    A row keeps them if its other readings are fewer than they, or than `min_remaining_count`.
    """
    magnitudes = np.abs(values)
    peaks = np.fmax.reduce(magnitudes, 1, initial=0)
    (rows,) = (peaks > _MIN_CODE_RATIO * _STANDBY_KW).nonzero()
    if not len(rows):
        return
    magnitudes, peaks = magnitudes[rows], peaks[rows, None]
    for _ in range(_MAX_CODE_COUNT):
        is_lower = magnitudes < peaks
        lower_peaks = np.fmax.reduce(np.where(is_lower, magnitudes, 0), 1, keepdims=True)
        is_isolated = (peaks / _MIN_CODE_RATIO > lower_peaks + _STANDBY_KW) & (lower_peaks > 0)
        for index in np.flatnonzero(is_isolated):
            is_code = magnitudes[index] >= peaks[index]
            if count_steps(is_lower[index]) >= max(int(is_code.sum()), min_remaining_count):
                values[rows[index], is_code] = np.nan
        peaks = lower_peaks
