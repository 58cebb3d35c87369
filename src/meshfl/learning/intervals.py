"""Conformal prediction intervals from one device's cross-validated errors.

Errors are divided by their expected size, which depends on the time of day, the day type and the
last day's volatility. The quantiles of these scores, times the expected size, give the interval.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, select_ranked, stack_shifts
from meshfl.learning.calendar import DAY_TYPE_COUNT, Calendar
from meshfl.learning.features import select_leads
from meshfl.learning.window import LoadWindow

# Past errors are smaller than future ones, since the baseline of a past day draws on later days
# too. These levels of the past give the 10% and 90% quantiles of the future.
QUANTILE_LEVELS = (0.092, 0.908)
_BINS_PER_DAY = 12
_BIN_COUNT = DAY_TYPE_COUNT * _BINS_PER_DAY
# Each bin also counts this many days of the device's mean error.
_PRIOR_DAYS = 3.0
# The expected error grows with this power of the volatility.
VOLATILITY_EXPONENT = 0.5
# In units of the device's scale. It keeps the scores of a constant load finite.
_MIN_SPREAD = 1e-3


def fit_spreads(
    residuals: Floats,
    is_scored: Floats,
    volatility: Floats,
    window: LoadWindow,
    blocks: list[slice],
) -> tuple[Floats, Floats]:
    """Return the relative error size per bin, and the quantiles [level, lead] of the scores.

    `residuals` and `is_scored` are [1, lead, origin] for select_leads(blocks).
    """
    bins = _find_target_bins(window, blocks, residuals.shape[2])
    scores = residuals[0] / _scale_volatility(volatility[0])
    counts = np.bincount(bins.ravel(), is_scored.ravel(), _BIN_COUNT)
    sums = np.bincount(bins.ravel(), np.abs(scores).ravel(), _BIN_COUNT)
    prior_count = _PRIOR_DAYS * len(bins) * max(window.calendar.slot_count / _BINS_PER_DAY, 1)
    mean = sums.sum() / max(counts.sum(), 1) + _MIN_SPREAD
    spreads = ((sums / mean + prior_count) / (counts + prior_count)).astype(np.float32)
    scores = np.where(is_scored[0], scores / spreads[bins], np.nan).T
    return spreads, np.nan_to_num([select_ranked(scores, level) for level in QUANTILE_LEVELS])


def compute_offsets(
    spreads: Floats, quantiles: Floats, volatility: Floats, window: LoadWindow, blocks: list[slice]
) -> Floats:
    """Return the quantiles minus the median, as [level, device, lead, origin]."""
    bins = _find_target_bins(window, blocks, volatility.shape[2])
    sizes = spreads.take(bins, axis=1) * _scale_volatility(volatility)
    return np.asarray(quantiles.swapaxes(0, 1)[..., None] * sizes)


def _scale_volatility(volatility: Floats) -> Floats:
    return np.asarray((np.abs(volatility) + _MIN_SPREAD) ** VOLATILITY_EXPONENT)


def _find_target_bins(
    window: LoadWindow, blocks: list[slice], origin_count: int
) -> NDArray[np.intp]:
    bins = _find_bins(window.calendar)[-origin_count - window.horizon + 1 :]
    return select_leads(stack_shifts(bins, window.horizon), blocks)


@lru_cache(maxsize=4)
def _find_bins(calendar: Calendar) -> NDArray[np.intp]:
    days, slots = np.divmod(calendar.cells, calendar.slot_count)
    return np.asarray(
        calendar.day_types[days] * _BINS_PER_DAY + slots * _BINS_PER_DAY // calendar.slot_count
    )
