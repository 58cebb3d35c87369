"""Corrects the network's mean. The quantiles stay as they are.

The network's loss is robust, and its weights depend on events that the readings can leave in doubt.
Both lower the mean of an irregular load. A perceptron therefore averages that mean with the
estimates of levels.py; calibration_training.py fits it afterward, and no cluster changes it.

A forecast that is best for one device also falls behind a drift, such as a cold spell. Those errors
add up in a fleet's total, so the mean gets a part of the drift (journal/calibrated-mean.md).
"""

from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.inputs import LEAD_FEATURE_COUNT, Inputs
from meshfl.learning.analog.levels import (
    ESTIMATE_COUNT,
    LEVEL_FEATURE_COUNT,
    LONG_SPAN_COUNT,
    divide_sizes,
)
from meshfl.learning.analog.network import (
    LOWER,
    MEAN,
    MEDIAN,
    UPPER,
    Gradients,
    apply_layer,
    compute_softmax,
    propagate_softmax,
)
from meshfl.learning.analog.parameters import read_parameters
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

CALIBRATION_PATH = Path(__file__).with_name("calibration.safetensors")

# The network's mean, its median and bounds, the median with each recent skew, and the estimates.
_DIRECTION_COUNT = 4 + 2 * LONG_SPAN_COUNT + ESTIMATE_COUNT
_FEATURE_COUNT = _DIRECTION_COUNT + LEAD_FEATURE_COUNT + LEVEL_FEATURE_COUNT + 3
_INPUT_WIDTH, _HIDDEN_WIDTH = 64, 48
_BIASED_SHAPES = {
    "input": (_FEATURE_COUNT, _INPUT_WIDTH),
    "hidden": (_INPUT_WIDTH, _HIDDEN_WIDTH),
    "output": (_HIDDEN_WIDTH, _DIRECTION_COUNT),
}
CALIBRATION_SHAPES: dict[str, tuple[int, ...]] = {
    **_BIASED_SHAPES,
    **{f"{name}_bias": shape[1:] for name, shape in _BIASED_SHAPES.items()},
}
# A direction saturates at this many units, so an estimate that holds a fault does little harm.
_MAX_DIRECTION = 8
# Untrained gates give most of the weight to the network's mean.
_GATE_PRIORS = np.float32(5) * (np.arange(_DIRECTION_COUNT) == MEAN)
# The compression loses energy with the square of a load's change per step. At this change, the mean
# gets half of its shift; that of a smoother load would be mostly noise.
_HALF_SHIFT_CHANGE = np.float32(0.05)
# The share of a drift that the network misses where it explains none of a load's deviations.
_MISSED_DRIFT_SHARE = 0.8


class CalibrationInputs(NamedTuple):
    # [row, lead, feature]
    features: Floats
    # [row, lead, direction]: estimates of the mean minus the median, in `units`.
    directions: Floats
    # [row, lead]: about the standard deviation that the network expects.
    units: Floats


@cache
def load_calibration() -> Parameters:
    return read_parameters(CALIBRATION_PATH, CALIBRATION_SHAPES)


def calibrate_means(loads: Floats, inputs: Inputs) -> Floats:
    """Return [row, lead]. `loads` is the result of apply_network, and has the same unit."""
    features, directions, units = describe_loads(loads, inputs)
    shifts = units * compute_shifts(load_calibration(), features, directions)[0]
    unexplained_shares = np.minimum(units / inputs.deviations[:, None], 1) ** 2
    shifts += _MISSED_DRIFT_SHARE * unexplained_shares * inputs.drifts[:, None]
    changes = inputs.units**2
    shifts *= (inputs.maturities * changes / (changes + _HALF_SHIFT_CHANGE**2))[:, None]
    return np.asarray(loads[..., MEAN] + shifts)


def describe_loads(loads: Floats, inputs: Inputs) -> CalibrationInputs:
    mean, median, lower, upper = (loads[..., i, None] for i in (MEAN, MEDIAN, LOWER, UPPER))
    units = (upper - lower) / 2.5 + np.abs(mean - median) + 0.003 * (np.abs(median) + 0.1)
    means, medians = inputs.recent_levels[:, :1], inputs.recent_levels[:, 1:]
    skewed = median + (means - medians), median * divide_sizes(means, medians)
    targets = np.concatenate([loads, *skewed, inputs.estimates], -1)
    distances = (targets - median) / units
    features = [
        np.arcsinh(distances),
        inputs.lead_features,
        inputs.level_features[:, None].repeat(loads.shape[1], 1),
        np.log(units) / 2 + 1,
        np.arcsinh(median / units),
        np.log(inputs.deviations[:, None, None] / units),
    ]
    directions = _MAX_DIRECTION * np.tanh(distances / _MAX_DIRECTION)
    return CalibrationInputs(np.concatenate(features, -1), directions, units[..., 0])


def compute_shifts(
    parameters: Parameters, features: Floats, directions: Floats
) -> tuple[Floats, Callable[[Floats], Gradients]]:
    """Return [row, lead] in the unit of `directions`, and the backward function."""
    gradients: Gradients = {}
    state, input_backward = apply_layer(parameters, gradients, "input", features)
    state, hidden_backward = apply_layer(parameters, gradients, "hidden", state)
    controls, output_backward = apply_layer(parameters, gradients, "output", state, is_linear=True)
    gates = compute_softmax(controls + _GATE_PRIORS, -1)
    offsets = directions - directions[..., MEAN, None]

    def backward(d_shifts: Floats) -> Gradients:
        d_controls = propagate_softmax(gates, d_shifts[..., None] * offsets)
        input_backward(hidden_backward(output_backward(d_controls)))
        return gradients

    return np.vecdot(gates, offsets), backward
