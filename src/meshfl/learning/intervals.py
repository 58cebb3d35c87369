"""Conformal prediction intervals from one device's cross-validated errors.

Errors are divided by their expected size, which depends on the time of day, the day type and the
last day's volatility. The quantiles of these scores, times the expected size, give the interval.

The interval of the whole history is the unit of the residual layer. The served interval weights
recent scores more, because the distribution of the scores drifts with the season.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, stack_shifts
from meshfl.learning.calendar import DAY_TYPE_COUNT, Calendar
from meshfl.learning.features import select_leads
from meshfl.learning.window import LoadWindow

# Past errors are smaller than future ones, since the baseline of a past day draws on later days
# too. These levels of the past give the 10% and 90% quantiles of the future.
QUANTILE_LEVELS = (0.092, 0.908)
# Those quantiles of a normal distribution, in mean absolute deviations.
_ANOMALY_QUANTILES = np.array([[-1.6], [1.6]])
_BINS_PER_DAY = 12
_BIN_COUNT = DAY_TYPE_COUNT * _BINS_PER_DAY
# Each bin also counts this many days of the device's mean error.
_PRIOR_DAYS = 3.0
# The expected error grows with this power of the volatility.
VOLATILITY_EXPONENT = 0.5
# In units of the device's scale. It keeps the scores of a constant load finite.
_MIN_SPREAD = 1e-3
# The time constant of a score's weight: the shortest span that holds every weekday.
MEMORY_DAYS = 7
# Quantiles of the exponential distribution. Sampling at these ages replaces a weighted sort.
_RELATIVE_AGES = -np.log((np.arange(1024) + 0.5) / 1024)
# In widths of the whole history's interval. It keeps an adjustment within float16.
_MAX_ADJUSTMENT = 100


def fit_spreads(
    residuals: Floats,
    is_scored: Floats,
    volatility: Floats,
    window: LoadWindow,
    blocks: list[slice],
) -> tuple[Floats, Floats, Floats]:
    """Return the relative error size per bin, the scores' quantiles, and their adjustments.

    The last two are [level, lead]. An adjustment is the argument of adjust_bounds.
    `residuals` and `is_scored` are [1, lead, origin] for select_leads(blocks).
    """
    bins = _find_target_bins(window, blocks, residuals.shape[2])
    scores = residuals[0] / _scale_volatility(volatility[0])
    counts = np.bincount(bins.ravel(), is_scored.ravel(), _BIN_COUNT)
    sums = np.bincount(bins.ravel(), np.abs(scores).ravel(), _BIN_COUNT)
    prior_count = _PRIOR_DAYS * len(bins) * max(window.calendar.slot_count / _BINS_PER_DAY, 1)
    mean = sums.sum() / max(counts.sum(), 1) + _MIN_SPREAD
    spreads = ((sums / mean + prior_count) / (counts + prior_count)).astype(np.float32)
    scores = np.where(is_scored[0], scores / spreads[bins], np.nan)
    quantiles = _compute_quantiles(scores)
    recent_scores = scores.take(_sample_recent_origins(is_scored[0], window.calendar), axis=1)
    widths = quantiles[1] - quantiles[0] + _MIN_SPREAD
    adjustments = (_compute_quantiles(recent_scores) - quantiles) / widths
    # Daily gaps or a short history can leave a lead without scores.
    is_unscored = ~is_scored[0].any(axis=1)
    quantiles[:, is_unscored] = _ANOMALY_QUANTILES * _scale_volatility(volatility[0]).mean()
    return spreads, quantiles, adjustments.clip(-_MAX_ADJUSTMENT, _MAX_ADJUSTMENT)


def compute_offsets(
    spreads: Floats, quantiles: Floats, volatility: Floats, window: LoadWindow, blocks: list[slice]
) -> Floats:
    """Return the quantiles minus the median, as [level, device, lead, origin]."""
    bins = _find_target_bins(window, blocks, volatility.shape[2])
    sizes = spreads.take(bins, axis=1) * _scale_volatility(volatility)
    return np.asarray(quantiles.swapaxes(0, 1)[..., None] * sizes)


def adjust_bounds(bounds: Floats, adjustments: Floats) -> None:
    """Move `bounds` [level, device, lead, origin] in place to the quantiles of the recent scores.

    `adjustments` is [device, level, lead], in widths of the interval.
    """
    bounds += adjustments.swapaxes(0, 1)[..., None] * (bounds[1] - bounds[0])


def _compute_quantiles(scores: Floats) -> Floats:
    """Convert [lead, origin] to [level, lead]. A lead whose scores are all NaN gives 0."""
    # Unlike select_ranked, this sorts once for both levels.
    ordered = np.sort(scores)
    max_ranks = [max(row.searchsorted(np.float32("nan")).item() - 1, 0) for row in ordered]
    ranks = [[round(level * rank) for rank in max_ranks] for level in QUANTILE_LEVELS]
    quantiles = ordered[np.arange(len(ordered)), ranks]
    return np.where(quantiles == quantiles, quantiles, 0)


def _sample_recent_origins(is_scored: Floats, calendar: Calendar) -> NDArray[np.intp]:
    """Return origins with a density that decays with their age. Gaps add nothing to an age."""
    origins = np.flatnonzero(is_scored.any(axis=0))
    if not len(origins):
        return np.zeros(1, np.intp)
    ages = (_RELATIVE_AGES * (MEMORY_DAYS * calendar.slot_count)).astype(np.intp)
    # An exponential distribution modulo a length equals the one truncated to that length.
    return origins[-1 - ages % len(origins)]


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
