"""The residual layer, which moves a device's median toward loads that its history makes likely.

The device collects candidates for each target, such as what followed the analogs of the origin.
Each set of candidates gives three features: on which side of the median they lie, where they are
dense near it, and where their nearest mode is. The weights belong to the cluster.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analogs import ANALOG_COUNT, find_analogs
from meshfl.learning.arrays import Floats
from meshfl.learning.calendar import Calendar
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.window import LoadWindow

_NEAREST_COUNT = 3
_DAY_COUNT = 7
_SIMILAR_DAY_COUNT = 5
_LAG_COUNT = 7
# Candidates: what followed the analogs; the target's time on days of its type, and on any day; the
# last loads; and the first two again, shifted to start from the last load.
_SET_SIZES = (
    ANALOG_COUNT,
    _SIMILAR_DAY_COUNT,
    _DAY_COUNT,
    _LAG_COUNT,
    ANALOG_COUNT,
    _SIMILAR_DAY_COUNT,
)
# [set, candidate]. The last set is that of the nearest analogs.
_MEMBERSHIP = np.vstack(
    [
        np.eye(len(_SET_SIZES)).repeat(_SET_SIZES, axis=1),
        np.arange(sum(_SET_SIZES)) < _NEAREST_COUNT,
    ]
).astype(np.float32)
# Three features per set, then the model's forecast, the mean and yesterday's load.
FEATURE_COUNT = 3 * len(_MEMBERSHIP) + 3
# The leads between these bounds share their weights.
_LEAD_BOUNDS = (0, 4, 16)
# An 80% interval spans about this many standard deviations, which are the unit of the layer.
_INTERVAL_UNITS = 2.5
_MIN_UNIT = 1e-3
# No feature and no result exceeds this many units.
MAX_OFFSET = 5.0
# Candidates per chunk of devices. More fall out of the processor's cache.
_CHUNK_VALUE_COUNT = 1 << 16


def split_leads(horizon: int) -> list[slice]:
    starts = [start for start in _LEAD_BOUNDS if start < horizon]
    return list(map(slice, starts, [*starts[1:], horizon]))


def compute_units(loads: LoadDistribution) -> Floats:
    return np.asarray(np.abs(loads.upper - loads.lower) / _INTERVAL_UNITS + _MIN_UNIT, np.float32)


def apply_layer(
    weights: Floats, window: LoadWindow, loads: LoadDistribution, model_forecasts: Floats
) -> Floats:
    """Return the refined median of `loads`. `weights` is [range of leads, feature]."""
    features = build_features(window, loads, model_forecasts)
    offsets = np.empty_like(loads.median)
    for leads, lead_weights in zip(split_leads(window.horizon), weights, strict=True):
        offsets[:, leads] = lead_weights @ features[:, :, leads].swapaxes(1, 2)
    return np.asarray(loads.median + compute_units(loads) * offsets.clip(-MAX_OFFSET, MAX_OFFSET))


def build_features(window: LoadWindow, loads: LoadDistribution, model_forecasts: Floats) -> Floats:
    """Return [device, feature, horizon, origin] for the last origins of `window`."""
    device_count, horizon, origin_count = loads.median.shape
    analogs = find_analogs(window, origin_count)
    steps = _list_candidate_steps(window.calendar, horizon, origin_count)
    medians, units = loads.median[:, None], compute_units(loads)[:, None]
    features = np.empty((device_count, FEATURE_COUNT, horizon, origin_count), np.float32)
    features[:, -3], features[:, -2] = model_forecasts, loads.mean
    chunk_size = max(_CHUNK_VALUE_COUNT // (sum(_SET_SIZES) * horizon * origin_count), 1)
    for start in range(0, device_count, chunk_size):
        rows = slice(start, start + chunk_size)
        candidates = _collect_candidates(window, rows, analogs[rows], steps)
        features[rows, -1] = candidates[:, ANALOG_COUNT + _SIMILAR_DAY_COUNT]
        features[rows, :-3] = _summarize_sets((candidates - medians[rows]) / units[rows])
    offsets = np.nan_to_num((features[:, -3:] - medians) / units)
    features[:, -3:] = offsets / (1 + offsets * offsets)
    return features


@lru_cache(maxsize=2)
def _list_candidate_steps(calendar: Calendar, horizon: int, origin_count: int) -> NDArray[np.intp]:
    """Return the steps [candidate, horizon, origin] that all devices share; -1 precedes the window.

    They are those of the similar days, the days, the lags, and the origin on the similar days.
    """
    step_count = len(calendar.cells) - horizon
    leads = np.arange(1, horizon + 1)[:, None]
    targets = np.arange(step_count - origin_count, step_count) + leads
    # Three weeks hold enough days of either type. The newest is the last that the origin has seen.
    ages = np.arange(3 * _DAY_COUNT)[:, None, None] - (-leads // calendar.slot_count)
    days = np.maximum(targets - ages * calendar.slot_count, -1)
    is_other_type = calendar.step_day_types[days] != calendar.step_day_types[targets]
    order = np.argsort(is_other_type, axis=0, kind="stable")
    similar_days = np.take_along_axis(days, order[:_SIMILAR_DAY_COUNT], axis=0)
    lags = targets - leads - np.arange(_LAG_COUNT)[:, None, None]
    steps = np.concatenate([similar_days, days[:_DAY_COUNT], lags, similar_days - leads])
    return np.asarray(np.maximum(steps, -1))


def _collect_candidates(
    window: LoadWindow, rows: slice, analogs: NDArray[np.int32], steps: NDArray[np.intp]
) -> Floats:
    """Return loads [device, candidate, horizon, origin], with NaN where there is no reading."""
    device_count, _, origin_count = analogs.shape
    step_count, horizon = window.loads.shape[1], window.horizon
    # Steps of -1 select the padding.
    readings = np.full((device_count, step_count + horizon + 1), np.nan, np.float32)
    np.copyto(readings[:, :step_count], window.loads[rows], where=window.observed[rows] > 0)
    starts = np.where(analogs < 0, step_count, analogs)
    starts = starts + readings.shape[1] * np.arange(device_count)[:, None, None]
    courses = readings.take(starts[:, :, None] + np.arange(horizon + 1)[:, None])
    others = readings.take(steps, axis=1)
    last_loads = window.loads[rows, None, None, -origin_count:]
    sets = [
        courses[:, :, 1:],
        others[:, :-_SIMILAR_DAY_COUNT],
        courses[:, :, 1:] + (last_loads - courses[:, :, :1]),
        others[:, :_SIMILAR_DAY_COUNT] + (last_loads - others[:, -_SIMILAR_DAY_COUNT:]),
    ]
    return np.concatenate(sets, axis=1)


def _summarize_sets(candidates: Floats) -> Floats:
    """Convert offsets from the median, [device, candidate, ...], to three features per set."""
    offsets = candidates.reshape(*candidates.shape[:2], -1)
    is_missing = np.isnan(offsets)
    offsets[is_missing] = 0
    weights = (~is_missing).astype(np.float32)
    counts = np.maximum(_MEMBERSHIP @ weights, 1)
    sides = _MEMBERSHIP @ (offsets / (1 + np.abs(offsets)))
    weights /= 1 + offsets * offsets
    pulls = _MEMBERSHIP @ (offsets * weights)
    modes = (pulls / (_MEMBERSHIP @ weights + np.float32(1e-12))).clip(-MAX_OFFSET, MAX_OFFSET)
    features = np.concatenate([sides / counts, pulls / counts, modes], axis=1)
    return features.reshape(len(features), -1, *candidates.shape[2:])
