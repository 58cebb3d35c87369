"""The residual layer, which moves a device's median toward loads that its history makes likely.

Each head of attention.py, and the set of the last loads, gives two features: on which side of the
median the candidates lie, and where they are dense near it. The weights belong to the cluster.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analogs import ANALOG_COUNT, find_analogs
from meshfl.learning.arrays import Floats, stack_shifts, sum_steps
from meshfl.learning.attention import (
    ATTRIBUTE_COUNT,
    HEAD_COUNT,
    TINY_WEIGHT,
    Attention,
    Candidates,
    sum_candidates,
)
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.stages import Stages
from meshfl.learning.window import LoadWindow

LAG_COUNT = 7
# Two per head and for the lags; the median of all heads; how the present differs from the analogs
# and from the days, over three spans; the model's forecast and the mean.
FEATURE_COUNT = 2 * (HEAD_COUNT + 1) + 1 + 6 + 2
# The leads between these bounds share their weights.
_LEAD_BOUNDS = (0, 4, 16)
# An 80% interval spans about this many standard deviations, which are the unit of the layer.
_INTERVAL_UNITS = 2.5
_MIN_UNIT = 1e-3
# No feature and no result exceeds this many units.
MAX_OFFSET = 5.0
# Weiszfeld iterations for the median, and their smoothing in units. Sorting is no more accurate.
_MEDIAN_ITERATION_COUNT = 3
_MEDIAN_SMOOTHING = np.float32(0.1)
# Candidates per chunk of devices and leads. More fall out of the processor's cache.
_CHUNK_VALUE_COUNT = 1 << 16


class LayerInputs(NamedTuple):
    # [device, origin, lead]
    medians: Floats
    units: Floats
    # [device, origin, lead, the model's forecast or the mean]
    alternatives: Floats
    # [device, origin, 1, lag]
    lags: Floats


def decode_layer(tensor: NDArray[np.generic]) -> tuple[Floats, Floats]:
    """Return the weights [range of leads, feature] and the coefficients [head, attribute]."""
    values, split = tensor.astype(np.float32), -HEAD_COUNT * ATTRIBUTE_COUNT
    return values[:split].reshape(-1, FEATURE_COUNT), values[split:].reshape(HEAD_COUNT, -1)


def split_leads(horizon: int) -> list[NDArray[np.intp]]:
    """Return the leads, from 1, that share each row of weights."""
    return np.split(np.arange(1, horizon + 1), [b for b in _LEAD_BOUNDS[1:] if b < horizon])


def select_inputs(
    window: LoadWindow,
    loads: LoadDistribution,
    model_forecasts: Floats,
    rows: slice,
    leads: NDArray[np.intp],
) -> LayerInputs:
    mean, median, lower, upper, model = (a[rows, leads - 1].mT for a in (*loads, model_forecasts))
    origin_count = median.shape[1]
    lags = stack_shifts(window.loads[rows, 1 - LAG_COUNT - origin_count :], origin_count)
    units = np.abs(upper - lower) / _INTERVAL_UNITS + _MIN_UNIT
    return LayerInputs(median, units, np.stack([model, mean], axis=-1), lags[:, :, None])


def apply_layer(
    weights: Floats,
    coefficients: Floats,
    window: LoadWindow,
    loads: LoadDistribution,
    model_forecasts: Floats,
) -> Stages[Floats]:
    """Return the refined median of `loads`. `weights` is [range of leads, feature]."""
    device_count, horizon, origin_count = loads.median.shape
    analogs, medians = find_analogs(window, origin_count), np.empty_like(loads.median)
    yield "batch"
    weights = weights.repeat(list(map(len, split_leads(horizon))), axis=0)
    lead_count = max(_CHUNK_VALUE_COUNT // (HEAD_COUNT * ANALOG_COUNT * origin_count), 1)
    row_count = max(lead_count // horizon, 1)
    for start in range(0, device_count, row_count):
        rows = slice(start, start + row_count)
        attention = Attention(coefficients, window, rows, analogs[rows])
        for first in range(0, horizon, lead_count):
            leads = np.arange(first, min(first + lead_count, horizon)) + 1
            inputs = select_inputs(window, loads, model_forecasts, rows, leads)
            features = build_features(attention, attention.collect_candidates(leads), inputs)
            offsets = np.vecdot(features, weights[leads - 1]).clip(-MAX_OFFSET, MAX_OFFSET)
            medians[rows, leads - 1] = (inputs.medians + inputs.units * offsets).mT
    return medians


def build_features(attention: Attention, candidates: Candidates, inputs: LayerInputs) -> Floats:
    """Return [device, origin, lead, feature], in units."""
    medians, units, weights = inputs.medians[..., None], inputs.units[..., None], candidates.weights
    offsets = (candidates.loads - medians[..., None]) / units[..., None]
    shares = 1 / (sum_candidates(weights) + TINY_WEIGHT)
    differences = attention.sum_differences(weights) * shares[..., :2, None]
    alternatives = (inputs.alternatives - medians) / units
    lags = np.asarray((inputs.lags - medians) / units)[..., None, :]
    features = [
        *(shares * total for total in _sum_kernels(offsets, offsets * weights)),
        *_sum_kernels(lags, lags * np.float32(1 / LAG_COUNT)),
        _compute_median(offsets, weights, shares),
        differences.reshape(*units.shape[:3], -1) / units,
        alternatives / (1 + alternatives * alternatives),
    ]
    return np.asarray(np.concatenate(features, axis=-1).clip(-MAX_OFFSET, MAX_OFFSET))


def _sum_kernels(offsets: Floats, weighted_offsets: Floats) -> list[Floats]:
    return [sum_candidates(weighted_offsets / (1 + f(offsets))) for f in (np.abs, np.square)]


def _compute_median(offsets: Floats, weights: Floats, shares: Floats) -> Floats:
    """Return the median of all heads' `offsets`, whose `weights` sum to the inverse `shares`."""
    shape = *offsets.shape[:3], -1
    offsets, weights = offsets.reshape(shape), (weights * shares[..., None]).reshape(shape)
    median, factors = np.zeros_like(shares[..., :1]), np.empty_like(offsets)
    for _ in range(_MEDIAN_ITERATION_COUNT):
        np.abs(np.subtract(offsets, median, out=factors), out=factors)
        factors += _MEDIAN_SMOOTHING
        np.divide(weights, factors, out=factors)
        median = (np.vecdot(factors, offsets) / (sum_steps(factors) + TINY_WEIGHT))[..., None]
    return median
