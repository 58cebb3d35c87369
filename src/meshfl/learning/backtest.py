"""Moves a forecast toward the newest reading where repeating readings has lately been better.

With a short history a device mostly serves its cluster's forecast, which may not suit its load.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, stack_lags, stack_shifts
from meshfl.learning.shifts import MIN_SCALABLE_LOAD
from meshfl.learning.window import LoadWindow

# The number of past origins whose first lead is scored.
_SCORED_STEPS = 24
# Repeating readings is exact while a load is idle, as solar at night. Its error then counts as
# at least this share of its mean over a day.
_MIN_DAY_ERROR_SHARE = 0.25
# The first lead says little about distant ones, so the weight decays by lead after these.
_FULL_WEIGHT_LEADS = 4
_WEIGHT_DECAY = 0.8
# The newest reading has half the weight if the model's error is this multiple of its own. Its
# weight is 0.06 at a multiple of 0.7, and 0.97 at 2.
_EQUAL_WEIGHT_RATIO = 1.1
_WEIGHT_EXPONENT = 6
# In units of the device's scale.
_MIN_ERROR = 1e-6
# Prevents an overflow.
_MAX_RATIO = 1000


def count_backtest_steps(window: LoadWindow) -> int:
    return max(window.calendar.slot_count, _SCORED_STEPS)


def convert_error_ratios(ratios: NDArray[np.float64], exponent: int) -> NDArray[np.float64]:
    """Return the newest reading's weight, given a forecast's error over that of repeating it."""
    return np.asarray(1 - 1 / (1 + np.minimum(ratios, _MAX_RATIO) ** exponent))


def compute_persistence_weights(
    window: LoadWindow, forecasts: Floats, usual_loads: Floats, deviations: Floats, power: int
) -> Floats:
    """Return the newest reading's weight, [device, lead, origin after the first backtest].

    `forecasts`, [device, origin], is the first lead from the last origins of `window`.
    `usual_loads` is the median day, [device, step], up to the end of the last horizon.
    `deviations` is the unscreened readings minus `usual_loads`, up to the last origin.
    Errors are compared by their norm of order `power`: 1 for a median, and 2 for a mean.
    """
    loads, observed = (array[:, -forecasts.shape[1] :] for array in (window.loads, window.observed))
    is_scored = observed[:, 1:] * observed[:, :-1]
    errors = np.abs(np.array([forecasts, loads])[..., :-1] - loads[:, 1:]) ** power * is_scored
    errors = stack_shifts(errors, count_backtest_steps(window))
    model_errors, own_errors = errors[:, :, -_SCORED_STEPS:].sum(2, np.float64) ** (1 / power)
    day_errors = (_SCORED_STEPS * errors[1].mean(1, np.float64)) ** (1 / power)
    magnitudes = stack_shifts(np.abs(loads[:, 1:]), errors.shape[2])[:, -_SCORED_STEPS:]
    is_idle = magnitudes.mean(axis=1) < MIN_SCALABLE_LOAD
    own_errors = np.maximum(own_errors, is_idle * _MIN_DAY_ERROR_SHARE * day_errors)
    ratios = model_errors / (_EQUAL_WEIGHT_RATIO * own_errors + _MIN_ERROR)
    shares = _WEIGHT_DECAY ** np.maximum(np.arange(1, window.horizon + 1) - _FULL_WEIGHT_LEADS, 0)
    weights = convert_error_ratios(ratios, _WEIGHT_EXPONENT)[:, None] * shares[:, None]
    # A flat load that a timer switches has small errors too, until the switch that is due.
    is_switched = _find_switches(window, usual_loads, deviations, errors.shape[3])
    return np.asarray(weights * ~is_switched, np.float32)


def _find_switches(
    window: LoadWindow, usual_loads: Floats, deviations: Floats, origin_count: int
) -> NDArray[np.bool_]:
    """Return [device, lead, origin]: whether the median day changes up to each lead.

    The change must exceed the median day's errors on past changes: the sum of the recent ones,
    plus the largest other one of the last day.
    """
    errors = np.abs(np.diff(deviations, prepend=deviations[:, :1]))
    error_sums = stack_lags(errors, _SCORED_STEPS)[:, :, -origin_count:].sum(axis=1, keepdims=True)
    day_errors = stack_lags(errors, window.calendar.slot_count)[:, :, -origin_count:]
    error_sums += day_errors[:, _SCORED_STEPS:].max(axis=1, keepdims=True, initial=0)
    leads = stack_shifts(usual_loads[:, -origin_count - window.horizon :], window.horizon + 1)
    changes = np.abs(leads[:, 1:] - leads[:, :1])
    return np.asarray(changes > error_sums)
