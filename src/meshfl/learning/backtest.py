"""Moves a forecast toward the newest reading where repeating readings has lately been better.

With a short history a device mostly serves its cluster's forecast, which may not suit its load.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, stack_shifts
from meshfl.learning.window import LoadWindow

# The number of past origins whose first lead is scored.
BACKTEST_STEPS = 24
# The newest reading has half the weight if the model's error is this multiple of its own. Its
# weight is 0.06 at a multiple of 0.7, and 0.97 at 2.
_EQUAL_WEIGHT_RATIO = 1.1
_WEIGHT_EXPONENT = 6
# In units of the device's scale.
_MIN_ERROR = 1e-6
# Prevents an overflow.
_MAX_RATIO = 1000


def convert_error_ratios(ratios: NDArray[np.float64], exponent: int) -> NDArray[np.float64]:
    """Return the newest reading's weight, given a forecast's error over that of repeating it."""
    return np.asarray(1 - 1 / (1 + np.minimum(ratios, _MAX_RATIO) ** exponent))


def compute_persistence_weights(window: LoadWindow, forecasts: Floats, power: int) -> Floats:
    """Return the newest reading's weight at all but the first BACKTEST_STEPS origins.

    `forecasts` is the first lead from the last origins of `window`. Both are [device, origin].
    Errors are compared by their norm of order `power`: 1 for a median, and 2 for a mean.
    """
    loads, observed = (array[:, -forecasts.shape[1] :] for array in (window.loads, window.observed))
    is_scored = observed[:, 1:] * observed[:, :-1]
    errors = np.abs(np.array([forecasts, loads])[..., :-1] - loads[:, 1:]) ** power * is_scored
    sums = stack_shifts(errors, BACKTEST_STEPS).sum(axis=2, dtype=np.float64)
    model_errors, own_errors = sums ** (1 / power)
    ratios = model_errors / (_EQUAL_WEIGHT_RATIO * own_errors + _MIN_ERROR)
    return np.asarray(convert_error_ratios(ratios, _WEIGHT_EXPONENT), np.float32)
