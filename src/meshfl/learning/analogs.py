"""Finds the moments in a device's own history that most resemble an origin.

Appliances and work shifts repeat their course at varying times, which no linear model captures.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats
from meshfl.learning.calendar import Calendar
from meshfl.learning.window import LoadWindow

ANALOG_COUNT = 20
# A moment is described by its mean load over these (first lag, step count), the time of day and the
# day type. A count is 1 or twice an earlier one.
_LAG_RANGES = ((0, 1), (1, 1), (2, 1), (3, 1), (4, 2), (6, 4), (10, 8), (18, 8))
_MAX_LAG = 25
# Weights of those 11 squared differences. Those of the lags decay over about 8 steps.
_LOAD_METRIC = np.array([0.12, 0.11, 0.09, 0.08, 0.14, 0.19, 0.19, 0.07], np.float32)
_CALENDAR_METRIC = np.array([0.1, 0.1, 0.05], np.float32)
_SUM_METRIC = _LOAD_METRIC / np.array([count for _, count in _LAG_RANGES], np.float32) ** 2
# Distances and coordinates per chunk of devices. More fall out of the processor's cache.
_CHUNK_VALUE_COUNT = 200_000
# Differences count as absolute below this multiple of the mean load, and by their root above.
_COMPRESSION_LOAD = np.float32(0.3)
# The low bits of a distance are replaced by its step, so that one partition returns both.
_STEP_MASK = np.int32(0x1FFF)
_EXCLUDED_DISTANCE = np.float32(1e9)


def find_analogs(window: LoadWindow, origin_count: int) -> NDArray[np.int32]:
    """Return the steps [device, analog, origin] for the last `origin_count` steps, nearest first.

    An analog's horizon ends by the origin. The step is -1 where the history has too few.
    """
    (device_count, step_count), horizon = window.loads.shape, window.horizon
    # Only serving reuses them. Those of a replay would keep 1 MB each.
    measure = _measure_cached_distances if origin_count == 1 else _measure_calendar_distances
    calendar_distances = measure(window.calendar, horizon, origin_count)
    steps = np.arange(step_count, dtype=np.int32)
    chunk_size = max(_CHUNK_VALUE_COUNT // ((len(_LAG_RANGES) + origin_count) * step_count), 1)
    nearest = np.empty((device_count, origin_count, ANALOG_COUNT), np.int32)
    for start in range(0, device_count, chunk_size):
        rows = slice(start, start + chunk_size)
        points = _describe_moments(window.loads[rows], window.observed[rows], origin_count)
        distances = _measure_distances(points, _SUM_METRIC, origin_count)
        distances += calendar_distances
        is_excluded = window.observed[rows] == 0
        is_excluded[:, :-horizon] |= is_excluded[:, horizon:]
        np.copyto(distances, _EXCLUDED_DISTANCE, where=is_excluded[:, None])
        keys = distances.view(np.int32)
        keys &= ~_STEP_MASK
        keys |= steps
        keys.partition(ANALOG_COUNT - 1)
        nearest[rows] = keys[:, :, :ANALOG_COUNT]
    nearest.sort()
    return np.where(nearest.view(np.float32) < _EXCLUDED_DISTANCE / 2, nearest & _STEP_MASK, -1).mT


def _measure_calendar_distances(calendar: Calendar, horizon: int, origin_count: int) -> Floats:
    """Return the part of the distances [origin, step] that all devices share."""
    points = np.vstack([calendar.harmonics[:2], calendar.step_day_types])[None, :, :-horizon]
    distances: Floats = _measure_distances(points, _CALENDAR_METRIC, origin_count)[0]
    steps = np.arange(distances.shape[1])
    distances[steps + horizon > steps[-origin_count:, None]] = _EXCLUDED_DISTANCE
    return distances


_measure_cached_distances = lru_cache(maxsize=2)(_measure_calendar_distances)


def _measure_distances(points: Floats, metric: Floats, origin_count: int) -> Floats:
    """Return squared distances [device, origin, step], and overwrite `points`.

    `points` is [device, coordinate, step], and its last `origin_count` steps are the origins.
    """
    distances: Floats = (points[:, :, -origin_count:].mT * (-2 * metric)) @ points
    norms = metric @ np.square(points, out=points)
    distances += norms[:, -origin_count:, None]
    distances += norms[:, None]
    return distances


def _describe_moments(loads: Floats, observed: Floats, origin_count: int) -> Floats:
    """Return the sums over _LAG_RANGES, [device, range, step].

    The loads are compressed, and standardized by their steps up to the first origin.
    """
    device_count, step_count = loads.shape
    roots = np.abs(loads)
    roots += _COMPRESSION_LOAD
    loads = np.divide(loads, np.sqrt(roots, out=roots), out=roots)
    past, observed = (series[:, : step_count - origin_count + 1] for series in (loads, observed))
    counts = np.maximum(np.vecdot(observed, observed), 1)
    loads -= (np.vecdot(past, observed) / counts)[:, None]
    loads *= np.maximum(np.vecdot(past * observed, past) / counts, 1e-4)[:, None] ** -0.5
    sums = {1: np.concatenate([loads[:, :1].repeat(_MAX_LAG, axis=1), loads], axis=1)}
    for count in (1, 2, 4):
        sums[2 * count] = sums[count][:, count:] + sums[count][:, :-count]
    points = np.empty((device_count, len(_LAG_RANGES), step_count), np.float32)
    for index, (lag, count) in enumerate(_LAG_RANGES):
        points[:, index] = sums[count][:, -step_count - lag : -lag or None]
    return points
