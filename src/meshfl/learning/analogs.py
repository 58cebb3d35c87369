"""Finds the moments in a device's own history that most resemble an origin.

Appliances and work shifts repeat their course at varying times, which no linear model captures.
"""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, stack_lags, stack_leads
from meshfl.learning.window import LoadWindow

ANALOG_COUNT = 15
# A moment is described by its mean load between these lags, the time of day and the day type.
_LAG_BOUNDS = (0, 1, 2, 3, 4, 6, 9, 15, 25)
# Weights of those 11 squared differences. Those of the lags decay over about 8 steps.
METRIC = np.array([0.12, 0.11, 0.09, 0.08, 0.14, 0.15, 0.18, 0.12, 0.1, 0.1, 0.05], np.float32)
# Differences count as absolute below this multiple of the mean load, and by their root above.
_COMPRESSION_LOAD = np.float32(0.3)
# The low bits of a distance are replaced by its step, so that one partition returns both.
_STEP_MASK = np.int32(0x1FFF)
_EXCLUDED_DISTANCE = np.float32(1e9)


def find_analogs(window: LoadWindow, origin_count: int) -> NDArray[np.int32]:
    """Return the steps [device, analog, origin] for the last `origin_count` steps, nearest first.

    An analog's horizon ends by the origin. The step is -1 where the history has too few.
    """
    step_count = window.loads.shape[1]
    points = _describe_moments(window, step_count - origin_count + 1)
    norms = METRIC @ np.square(points)
    distances = (points[:, :, -origin_count:].mT * (-2 * METRIC)) @ points
    distances += norms[:, -origin_count:, None]
    is_usable = window.observed * stack_leads(window.observed, window.horizon)[:, -1]
    distances += (norms + _EXCLUDED_DISTANCE * (1 - is_usable))[:, None]
    steps = np.arange(step_count, dtype=np.int32)
    newest = slice(-origin_count - window.horizon, None)
    is_too_new = steps[newest] + window.horizon > steps[-origin_count:, None]
    distances[:, :, newest] += _EXCLUDED_DISTANCE * is_too_new
    keys = distances.view(np.int32)
    keys &= ~_STEP_MASK
    keys |= steps
    keys.partition(ANALOG_COUNT - 1)
    nearest = np.sort(keys[:, :, :ANALOG_COUNT]).mT
    return np.where(nearest.view(np.float32) < _EXCLUDED_DISTANCE / 2, nearest & _STEP_MASK, -1)


def _describe_moments(window: LoadWindow, past_step_count: int) -> Floats:
    """Return [device, 11, step]. Loads are compressed, and divided by their past deviation."""
    device_count, step_count = window.loads.shape
    loads = window.loads / np.sqrt(np.abs(window.loads) + _COMPRESSION_LOAD)
    past, observed = loads[:, :past_step_count], window.observed[:, :past_step_count]
    counts = np.maximum(np.vecdot(observed, observed), 1)
    loads -= (np.vecdot(past, observed) / counts)[:, None]
    loads /= np.sqrt(np.maximum(np.vecdot(past * past, observed) / counts, 1e-4))[:, None]
    points = np.empty((device_count, len(METRIC), step_count), np.float32)
    sums = stack_lags((loads * window.observed).cumsum(axis=1), _LAG_BOUNDS[-1] + 1)
    for row, (start, stop) in enumerate(pairwise(_LAG_BOUNDS)):
        np.subtract(sums[:, start], sums[:, stop], out=points[:, row])
        if stop - start > 1:
            points[:, row] *= 1 / (stop - start)
    calendar = window.calendar
    points[:, -3:-1] = calendar.harmonics[:2, :step_count]
    points[:, -1] = calendar.step_day_types[:step_count]
    return points
