"""Finds the moments in a device's own history that most resemble an origin.

Appliances and work shifts repeat their course at varying times, which no linear model captures.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, stack_leads
from meshfl.learning.window import LoadWindow

ANALOG_COUNT = 15
# A moment is described by its mean load over these (first lag, step count), the time of day and the
# day type. A count is 1 or twice an earlier one.
_LAG_RANGES = ((0, 1), (1, 1), (2, 1), (3, 1), (4, 2), (6, 4), (10, 8), (18, 8))
_MAX_LAG = 25
# Weights of those 11 squared differences. Those of the lags decay over about 8 steps.
METRIC = np.array([0.12, 0.11, 0.09, 0.08, 0.14, 0.19, 0.19, 0.07, 0.1, 0.1, 0.05], np.float32)
_SUM_METRIC = METRIC / np.array([count for _, count in _LAG_RANGES] + [1] * 3, np.float32) ** 2
# Distances and coordinates per chunk of devices. More fall out of the processor's cache.
_CHUNK_VALUE_COUNT = 1 << 17
# Differences count as absolute below this multiple of the mean load, and by their root above.
_COMPRESSION_LOAD = np.float32(0.3)
# The low bits of a distance are replaced by its step, so that one partition returns both.
_STEP_MASK = np.int32(0x1FFF)
_EXCLUDED_DISTANCE = np.float32(1e9)


def find_analogs(window: LoadWindow, origin_count: int) -> NDArray[np.int32]:
    """Return the steps [device, analog, origin] for the last `origin_count` steps, nearest first.

    An analog's horizon ends by the origin. The step is -1 where the history has too few.
    """
    device_count, step_count = window.loads.shape
    sums = _sum_loads(window, step_count - origin_count + 1)
    is_usable = window.observed * stack_leads(window.observed, window.horizon)[:, -1]
    penalties = _EXCLUDED_DISTANCE - _EXCLUDED_DISTANCE * is_usable
    steps = np.arange(step_count, dtype=np.int32)
    newest = slice(-origin_count - window.horizon, None)
    is_too_new = steps[newest] + window.horizon > steps[-origin_count:, None]
    chunk_size = max(_CHUNK_VALUE_COUNT // ((len(METRIC) + origin_count) * step_count), 1)
    buffer = np.empty((min(chunk_size, device_count), len(METRIC), step_count), np.float32)
    buffer[:, -3:-1] = window.calendar.harmonics[:2, :step_count]
    buffer[:, -1] = window.calendar.step_day_types[:step_count]
    nearest = np.empty((device_count, origin_count, ANALOG_COUNT), np.int32)
    for start in range(0, device_count, chunk_size):
        rows, points = slice(start, start + chunk_size), buffer[: device_count - start]
        for index, (lag, count) in enumerate(_LAG_RANGES):
            points[:, index] = sums[count][rows, -step_count - lag : -lag or None]
        norms = _SUM_METRIC @ np.square(points)
        distances = (points[:, :, -origin_count:].mT * (-2 * _SUM_METRIC)) @ points
        distances += norms[:, -origin_count:, None]
        distances += (norms + penalties[rows])[:, None]
        distances[:, :, newest] += _EXCLUDED_DISTANCE * is_too_new
        keys = distances.view(np.int32)
        keys &= ~_STEP_MASK
        keys |= steps
        keys.partition(ANALOG_COUNT - 1)
        nearest[rows] = keys[:, :, :ANALOG_COUNT]
    nearest.sort()
    return np.where(nearest.view(np.float32) < _EXCLUDED_DISTANCE / 2, nearest & _STEP_MASK, -1).mT


def _sum_loads(window: LoadWindow, past_step_count: int) -> dict[int, Floats]:
    """Return moving sums by their step count. Each ends with the window, and starts before it.

    The loads are compressed, and standardized by their first `past_step_count` steps.
    """
    loads = window.loads / np.sqrt(np.abs(window.loads) + _COMPRESSION_LOAD)
    past, observed = loads[:, :past_step_count], window.observed[:, :past_step_count]
    counts = np.maximum(np.vecdot(observed, observed), 1)
    loads -= (np.vecdot(past, observed) / counts)[:, None]
    loads *= np.maximum(np.vecdot(past * past, observed) / counts, 1e-4)[:, None] ** -0.5
    sums = {1: np.concatenate([loads[:, :1].repeat(_MAX_LAG, axis=1), loads], axis=1)}
    for count in (1, 2, 4):
        sums[2 * count] = sums[count][:, count:] + sums[count][:, :-count]
    return sums
