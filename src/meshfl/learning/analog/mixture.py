"""Mixes the network's forecast with alternatives that contradict it, such as an outage's end.

The network forecasts one outcome: a deviation persists, or it was a fault. While a deviation is
under way, a perceptron gives the probability of each alternative (alternatives.py) that lies far
from that forecast or follows the daylight. The mean and the quantiles are then those of the
mixture. The usual load also has a lowest probability where the network contradicts the schedule of
idle_days.py. All other forecasts stay exactly as they are.
mixture_training.py fits the perceptron, and no cluster changes it.
"""

from collections.abc import Callable
from functools import cache
from pathlib import Path
from statistics import NormalDist

import numpy as np

from meshfl.learning.analog.alternatives import ALTERNATIVE_COUNT, RESIDUAL_FEATURE_COUNT
from meshfl.learning.analog.inputs import LEAD_FEATURE_COUNT, Inputs
from meshfl.learning.analog.network import MEAN, MEDIAN, Gradients, apply_layer, compute_softmax
from meshfl.learning.analog.parameters import read_parameters
from meshfl.learning.analog.reductions import move_last_axis
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

MIXTURE_PATH = Path(__file__).with_name("mixture.safetensors")

# The components are the network and the alternatives. One more output takes the outliers of
# training that none of them explains.
_COMPONENT_COUNT = 1 + ALTERNATIVE_COUNT
_TYPICAL_COMPONENT, _USUAL_COMPONENTS = 1, slice(1, 3)
# The analogs of these days show whether the load has lately been nearer the network or the usual.
_COMPARED_ANALOGS = np.array([1, 2, 3, 7, 14, 21]) - 1
_FEATURE_COUNT = LEAD_FEATURE_COUNT + RESIDUAL_FEATURE_COUNT
_FEATURE_COUNT += 4 * _COMPONENT_COUNT + 2 * len(_COMPARED_ANALOGS)
_INPUT_WIDTH, _HIDDEN_WIDTH = 64, 48
_BIASED_SHAPES = {
    "input": (_FEATURE_COUNT, _INPUT_WIDTH),
    "hidden": (_INPUT_WIDTH, _HIDDEN_WIDTH),
    "output": (_HIDDEN_WIDTH, _COMPONENT_COUNT + 1),
}
MIXTURE_SHAPES: dict[str, tuple[int, ...]] = {
    **_BIASED_SHAPES,
    **{f"{name}_bias": shape[1:] for name, shape in _BIASED_SHAPES.items()},
}
# In units of the scale. Keeps the separation of two exact forecasts finite.
MIN_WIDTH = np.float32(0.01)
# An alternative counts from this separation on, and fully at twice that, where its interval and the
# network's no longer overlap.
_MIN_SEPARATION = 0.5
# An alternative over this multiple of both the network's load and a low usual one holds a fault.
_MAX_LOAD_RATIO = 30
# A probability fades out below twice this, the level of a bound, so a rare fault moves no mean.
_MIN_PROBABILITY = np.float32(0.05)
# The lowest probability of the usual load where the network contradicts the inferred schedule. It
# applies from this share of the error of a wrong day type on, and fully from twice that.
_SCHEDULE_PROBABILITY, _MIN_ERROR_SHARE = np.float32(0.75), 0.25
# Equally likely points of a component, in units of the distance from its median to a bound.
_POINT_COUNT = 25
_POINTS = np.array([NormalDist().inv_cdf((i + 0.5) / _POINT_COUNT) for i in range(_POINT_COUNT)])
_POINTS = (_POINTS / NormalDist().inv_cdf(0.9)).astype(np.float32)
# For the median and the two bounds.
_QUANTILE_LEVELS = np.array([0.5, 0.1, 0.9], np.float32)
_SWANSON_WEIGHTS = np.array([0.4, 0.3, 0.3], np.float32)


@cache
def load_mixture() -> Parameters:
    return read_parameters(MIXTURE_PATH, MIXTURE_SHAPES)


def mix_alternatives(loads: Floats, inputs: Inputs) -> None:
    """Edit `loads`, the result of apply_network."""
    levels = compute_mixing_levels(inputs)
    if not (levels.any() or inputs.schedule_errors.any()):
        return
    components = stack_components(loads, inputs)
    priors = compute_priors(components, inputs.daytime_levels)
    weights = np.zeros_like(priors)
    if len(rows := np.flatnonzero(levels * priors[..., 1:].any(axis=(1, 2)))):
        weights[rows] = _weigh_alternatives(components[rows], priors[rows], inputs, rows)
        weights *= levels[:, None, None]
    errors = inputs.schedule_errors
    distances = loads[..., MEAN] - components[..., _TYPICAL_COMPONENT, 0]
    error_shares = distances * errors / (errors**2 + MIN_WIDTH**2)
    min_shares = _SCHEDULE_PROBABILITY * (error_shares / _MIN_ERROR_SHARE - 1).clip(0, 1)
    other_shares = np.maximum(1 - weights[..., _TYPICAL_COMPONENT], np.float32(1e-20))
    factors = np.minimum((1 - min_shares) / other_shares, 1)
    weights *= factors[..., None]
    weights[..., _TYPICAL_COMPONENT] += 1 - factors
    weights[..., 0] = 1 - weights[..., 1:].sum(-1)
    rows, leads = (weights[..., 0] < 1).nonzero()
    if not len(rows):
        return
    weights, components = weights[rows, leads], components[rows, leads]
    means = np.vecdot(components, _SWANSON_WEIGHTS)
    means[:, 0] = loads[rows, leads, MEAN]
    loads[rows, leads, MEAN] = np.vecdot(weights, means)
    loads[rows, leads, MEDIAN:] = _compute_mixture_quantiles(components, weights)


def _weigh_alternatives(
    components: Floats, priors: Floats, inputs: Inputs, rows: Indexes
) -> Floats:
    """Return [row, lead, component], for `rows` of `inputs`. The network's weight is undefined."""
    features = describe_components(components, inputs, rows)
    weights = compute_weights(load_mixture(), features, priors)[0][..., :-1]
    weights /= np.maximum(weights.sum(-1, keepdims=True), np.float32(1e-20))
    ended_shares = weights[..., _USUAL_COMPONENTS].sum(-1) + np.float32(1e-20)
    factors = np.minimum(inputs.max_ended_shares[rows] / ended_shares, 1)
    weights[..., _USUAL_COMPONENTS] *= factors[..., None]
    shares = weights[..., 1:].sum(-1, keepdims=True)
    return np.asarray(weights * (shares / _MIN_PROBABILITY - 1).clip(0, 1))


def compute_mixing_levels(inputs: Inputs) -> Floats:
    """Return [row]: 1 if a deviation is under way and the usual load is known, fading to 0."""
    return np.asarray(
        np.maximum(inputs.deviation_levels, inputs.daytime_levels)
        * (2 * inputs.maturities - 1).clip(0, 1)
    )


def stack_components(loads: Floats, inputs: Inputs) -> Floats:
    """Return [row, lead, component, median or lower or upper]."""
    return np.concatenate([loads[:, :, None, MEDIAN:], inputs.alternative_loads], 2)


def compute_priors(components: Floats, daytime_levels: Floats) -> Floats:
    """Return [row, lead, component]: a factor from 0 to 1 on each component's probability."""
    priors = (np.abs(_measure_separations(components)) / _MIN_SEPARATION - 1).clip(0, 1)
    priors[..., -1] = daytime_levels[:, None]
    sizes = np.abs(components)
    usual_sizes = sizes[:, :, 1, 1:].min(-1, keepdims=True)
    limits = _MAX_LOAD_RATIO * np.maximum(usual_sizes, sizes[:, :, :1, 0])
    priors *= (sizes[..., 0] <= limits) | (usual_sizes == 0)
    priors[..., 0] = 1
    return np.asarray(priors)


def describe_components(components: Floats, inputs: Inputs, rows: Indexes) -> Floats:
    """Return [row, lead, feature]. `components` belongs to `rows` of `inputs`."""
    medians, lowers, uppers = move_last_axis(components)
    usual_distances = medians - medians[..., 1:2]
    # 0 is the usual load, and 1 the network's.
    positions = np.sinh(inputs.forms[rows, :, 0].take(_COMPARED_ANALOGS, -1)) - medians[..., 1:2]
    positions *= usual_distances[..., :1] / (usual_distances[..., :1] ** 2 + MIN_WIDTH**2)
    is_missing = inputs.pair_features[rows, :, -1].take(_COMPARED_ANALOGS, -1)
    features = [
        positions.clip(-1, 2) * (1 - is_missing),
        is_missing,
        inputs.lead_features[rows],
        inputs.residual_features[rows, None].repeat(components.shape[1], 1),
        np.arcsinh(_measure_separations(components)),
        np.arcsinh(usual_distances / (uppers - lowers + MIN_WIDTH)[..., 1:2]),
        np.arcsinh(medians),
        np.log(uppers - lowers + MIN_WIDTH) / 2 + 1,
    ]
    return np.concatenate(features, -1)


def compute_weights(
    parameters: Parameters, features: Floats, priors: Floats
) -> tuple[Floats, Callable[[Floats], Gradients]]:
    """Return the probabilities of the components and of an outlier, and the backward function.

    The backward function takes the gradient of their logits.
    """
    gradients: Gradients = {}
    state, input_backward = apply_layer(parameters, gradients, "input", features)
    state, hidden_backward = apply_layer(parameters, gradients, "hidden", state)
    logits, output_backward = apply_layer(parameters, gradients, "output", state, is_linear=True)
    weights = compute_softmax(logits, -1)
    weights[..., :-1] *= priors

    def backward(d_logits: Floats) -> Gradients:
        input_backward(hidden_backward(output_backward(d_logits)))
        return gradients

    return weights / weights.sum(-1, keepdims=True), backward


def _measure_separations(components: Floats) -> Floats:
    """Return each median minus the network's, over the two facing distances to a bound."""
    medians, lowers, uppers = move_last_axis(components)
    distances, rises, falls = medians - medians[..., :1], uppers - medians, medians - lowers
    widths = np.where(distances > 0, rises[..., :1] + falls, falls[..., :1] + rises)
    return np.asarray(distances / (widths + MIN_WIDTH))


def _compute_mixture_quantiles(components: Floats, weights: Floats) -> Floats:
    """Return [forecast, median or lower or upper]. `weights` is [forecast, component]."""
    medians, lowers, uppers = move_last_axis(components)[..., None]
    rises, falls = uppers - medians, medians - lowers
    # Between its bounds, a component is a shifted lognormal, so a skewed one stays near its median.
    skews = np.sign(_POINTS) * np.log((rises.clip(0) + MIN_WIDTH) / (falls.clip(0) + MIN_WIDTH))
    skews = np.where(skews == 0, np.float32(1e-6), skews)
    sizes = np.abs(_POINTS)
    sizes = np.where(sizes < 1, np.expm1(skews * np.minimum(sizes, 1)) / np.expm1(skews), sizes)
    points = medians + sizes * np.where(_POINTS > 0, rises, -falls)
    points = points.reshape(len(points), -1)
    order = points.argsort(kind="stable")
    totals = np.take_along_axis(weights, order // _POINT_COUNT, 1).cumsum(1) / _POINT_COUNT
    ranks = (totals[:, None] < _QUANTILE_LEVELS[:, None]).sum(2)
    return np.take_along_axis(points, np.take_along_axis(order, ranks, 1), 1)
