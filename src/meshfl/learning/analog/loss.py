"""The training loss: pinball for the quantiles, and squared error for the mean.

Both grow logarithmically beyond a knee, so that an unforeseeable event has a bounded gradient.
"""

from collections.abc import Collection

import numpy as np

from meshfl.learning.analog.examples import Examples
from meshfl.learning.analog.network import MEAN, MEDIAN, Gradients, Stabilizers, apply_network
from meshfl.learning.analog.parameters import PARAMETER_SHAPES
from meshfl.learning.analog.reductions import fill_missing
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

# For the median, the lower and the upper quantile.
_QUANTILE_LEVELS = np.array([0.5, 0.1, 0.9], np.float32)
_QUANTILE_WEIGHTS = np.array([2, 1, 1], np.float32)
# In error units. Errors beyond its knee bias an output, so the mean's unit and knee both grow
# with the load's peaks.
_PINBALL_KNEE, _MEAN_KNEE = 6, 8
_MEAN_WEIGHT = 0.6


def compute_losses(parameters: Parameters, examples: Examples) -> Floats:
    """Return the loss of each example. A gap in the targets adds nothing."""
    return _score_forecasts(apply_network(parameters, examples.inputs)[0], examples)[0]


def compute_gradients(
    parameters: Parameters,
    examples: Examples,
    weights: Floats | None = None,
    names: Collection[str] | None = None,
    stabilizers: Stabilizers | None = None,
) -> tuple[Floats, Gradients]:
    """Return the losses, and the gradient of mean(weights * losses) for the tensors in `names`.

    It is exact only with Stabilizers(max_norm=inf).
    """
    forecasts, backward = apply_network(parameters, examples.inputs)
    losses, d_forecasts = _score_forecasts(forecasts, examples)
    weights = np.divide(np.ones_like(losses) if weights is None else weights, len(losses))
    names, stabilizers = names or PARAMETER_SHAPES, stabilizers or Stabilizers()
    return losses, backward(d_forecasts, weights, names, stabilizers)


def _score_forecasts(forecasts: Floats, examples: Examples) -> tuple[Floats, Floats]:
    """Return the losses, and their derivatives by `forecasts`."""
    targets, units = examples.targets[..., None], examples.error_units[..., None]
    errors = fill_missing((forecasts - targets) / units)
    slopes = np.empty_like(errors)
    signs = (errors[..., MEDIAN:] > 0) - _QUANTILE_LEVELS
    pinball = signs * errors[..., MEDIAN:]
    excess = np.maximum(pinball / _PINBALL_KNEE, 1)
    pinball = np.minimum(pinball, _PINBALL_KNEE) + _PINBALL_KNEE * np.log(excess)
    slopes[..., MEDIAN:] = _QUANTILE_WEIGHTS * signs / excess

    factors = examples.peak_factors[:, None]
    mean_errors, knees = errors[..., MEAN] / factors, _MEAN_KNEE * factors
    clipped = mean_errors.clip(-knees, knees)
    excess = np.maximum(np.abs(mean_errors) / knees, 1)
    squares = clipped**2 * (0.5 + np.log(excess))
    slopes[..., MEAN] = _MEAN_WEIGHT * clipped / (excess * factors)
    losses = np.vecdot(pinball, _QUANTILE_WEIGHTS) + _MEAN_WEIGHT * squares
    return losses.mean(1), slopes * (targets == targets) / (units * targets.shape[1])
