"""Follows a step in an irregular load, such as one household, which rarely leaves its band.

A step multiplies the base load and every appliance alike, so the readings become unlikely under
the device's own distribution of loads, and likely again once divided by the step's gain. A hidden
Markov filter estimates that gain at each step, from the readings up to it. While a gain is likely,
a second forecast sees the readings divided by it, and is multiplied by it.
journal/household-steps.md has the measurements.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import (
    Floats,
    Records,
    pad_steps,
    select_ranked,
    stack_newest_lags,
    stack_shifts,
)
from meshfl.learning.calendar import Calendar
from meshfl.learning.shifts import REMAINING_DURATION

# Loads are counted in bins of their natural logarithm, from 0.001 to 150 times the mean load.
_BIN_WIDTH = 0.1
_BIN_COUNT = 120
_MEAN_LOAD_BIN = 70
# Each of this many periods of the day has its own distribution.
_PERIOD_COUNT = 12
# The widths of the kernel that smooths the counts.
_KERNEL_BINS = 1.2
_KERNEL_HOURS = 1.5
# The weight of a reading at any other time of day.
_OTHER_TIME_WEIGHT = 0.015
# The probability of a bin without readings is this over the number of readings.
_PRIOR_COUNT = 0.024
# Negative log-probabilities are stored as bytes, in this unit.
_COST_UNIT = np.float32(0.05)
# The candidate gains, in bins: 1.8 to 13.5 times the usual load, and the reciprocals.
_GAIN_BINS = np.r_[-26:-5:2, 6:27:2]
# The probabilities, per reading, that any gain starts and that it ends.
_START_PROBABILITY = 0.04
_END_PROBABILITY = 0.05
# A reading that repeats the previous one adds little evidence. Its weight rises over this range of
# their distance, in bins.
_CHANGE_BINS = (0, 8)
_CHANGE_WEIGHTS = (0.15, 1.1)
# A reading with this share of the highest cost is a spike, unless another one is near.
_RARE_COST_SHARE = 0.8
# A gain is applied in part over this range of its probability.
_PROBABILITY_RANGE = (0.1, 0.6)
# The second forecast has its full weight from this logarithm of the gain on.
_FULL_WEIGHT_LOG_GAIN = 0.3
# The highest reading under a gain counts up to this multiple of the second highest.
_MAX_PEAK_RATIO = 1.5
# The filter starts this many days before the end of the band's readings. levels.py has confirmed
# an older step.
_FILTERED_DAYS = 4


def fit_load_costs(grid: Floats) -> NDArray[np.uint8]:
    """Return the negative log-probabilities [period, bin] of the positive loads in `grid`.

    `grid` is [day, slot] in units of the mean load, with NaN for a gap. The result is discounted
    by the correlation of consecutive readings.
    """
    slot_count, is_positive = grid.shape[1], grid > 0
    cells = is_positive.nonzero()[1] * _BIN_COUNT + _find_bins(grid[is_positive])
    counts = np.bincount(cells, minlength=slot_count * _BIN_COUNT).reshape(slot_count, -1)
    centers, times = ((np.arange(count) + 0.5) / count for count in (_PERIOD_COUNT, slot_count))
    hours = 24 * ((centers[:, None] - times + 0.5) % 1 - 0.5)
    time_kernel = np.exp(-0.5 * (hours / _KERNEL_HOURS) ** 2) + _OTHER_TIME_WEIGHT
    bins = np.arange(_BIN_COUNT)
    weights = time_kernel @ counts @ (1 + ((bins[:, None] - bins) / _KERNEL_BINS) ** 2) ** -2
    probabilities = weights / np.maximum(weights.sum(axis=1, keepdims=True), 1)
    costs = -np.log(probabilities + _PRIOR_COUNT / max(len(cells), 1))
    log_loads = np.log(np.where(is_positive, grid, np.nan))
    residuals = np.nan_to_num(log_loads - select_ranked(log_loads, 0.5)).ravel()
    residuals -= residuals.mean()
    costs /= 1 + max(residuals[1:] @ residuals[:-1] / (residuals @ residuals + 1e-6), 0)
    return np.asarray(np.rint(costs / _COST_UNIT).clip(0, 255), np.uint8)


def estimate_gains(
    bands: Records, loads: Floats, calendar: Calendar, is_repeat: NDArray[np.bool_]
) -> Floats:
    """Return the gain at each step of `loads`, [device, step] in kW. It is 1 without a step."""
    gains = np.ones(loads.shape, np.float32)
    (rows,) = bands["has_gains"].nonzero()
    if not len(rows):
        return gains
    starts = bands["end_step"][rows] - calendar.first_step - _FILTERED_DAYS * calendar.slot_count
    steps = np.arange(max(starts.min(), 0), loads.shape[1])
    recent = rows, slice(steps[0], None)
    scaled_loads = loads[recent] / bands["unit"][rows, None]
    scaled_loads[is_repeat[recent] | (steps < starts[:, None])] = np.nan
    periods = (calendar.cells[steps] % calendar.slot_count + 0.5) * _PERIOD_COUNT
    periods = (periods / calendar.slot_count).astype(np.intp)
    # The filter skips gaps, so move them behind the readings.
    is_reading = scaled_loads == scaled_loads
    order = np.argsort(~is_reading, axis=1, kind="stable")
    readings = np.take_along_axis(scaled_loads, order, 1)
    log_gains = _filter_log_gains(bands["load_costs"][rows], readings.T, periods[order].T)
    gains[recent] = np.exp(
        np.take_along_axis(pad_steps(log_gains.T, 1, 0), is_reading.cumsum(axis=1), 1)
    )
    return gains


def compute_gain_weights(gains: Floats, origin_count: int, horizon: int, slot_count: int) -> Floats:
    """Return [device, lead, origin]: the weight of the forecast that applies the origin's gain.

    It decays after the first hour of leads, the sooner the less of the last day had that gain.
    """
    lags = np.log(stack_newest_lags(gains, slot_count, origin_count))
    newest, day_means = lags[:, :1], lags.mean(axis=1, keepdims=True)
    lasted_hours = (24 * day_means * newest / (newest**2 + np.float32(1e-6))).clip(1, 24)
    decay_rates = (1 / lasted_hours - 1 / 24) / REMAINING_DURATION
    hours = np.arange(1, horizon + 1, dtype=np.float32)[:, None] * 24 / slot_count
    weights = np.minimum(np.abs(newest) / _FULL_WEIGHT_LOG_GAIN, 1)
    return np.asarray(weights * np.exp(-np.maximum(hours - 1, 0) * decay_rates))


def find_gain_peaks(gains: Floats, values: Floats, origin_count: int, slot_count: int) -> Floats:
    """Return [device, 1, origin]: the highest of `values` since the gain rose above 1.

    It is infinite without such a gain, or once that has lasted a day. Until then, the readings may
    show one appliance, which would not multiply the others.
    """
    is_current = np.logical_and.accumulate(
        stack_newest_lags(gains, slot_count, origin_count) > 1, 1
    )
    loads = np.sort(np.fmax(stack_newest_lags(values, slot_count, origin_count) * is_current, 0), 1)
    peaks = np.minimum(loads[:, -1], _MAX_PEAK_RATIO * loads[:, -2:].min(axis=1))
    return np.where(is_current[:, 0] & ~is_current[:, -1], peaks, np.inf)[:, None]


def _find_bins(loads: Floats) -> NDArray[np.intp]:
    """`loads` are positive, in units of the mean load."""
    bins = np.log(loads) / _BIN_WIDTH + _MEAN_LOAD_BIN
    return np.asarray(bins.clip(0, _BIN_COUNT - 1), np.intp)


def _compute_likelihood_ratios(
    costs: NDArray[np.uint8], loads: Floats, periods: NDArray[np.intp]
) -> tuple[Floats, Floats]:
    """Return [step, device, gain] as known at each step, then as known after the next one.

    `loads` and `periods` are [step, device]. The ratios compare each gain with none.
    """
    bins = _find_bins(np.fmax(loads, np.finfo(np.float32).tiny, order="C"))
    offsets = ((np.arange(len(costs)) * _PERIOD_COUNT + periods) * _BIN_COUNT)[..., None]
    source_bins = (np.arange(_BIN_COUNT)[:, None] - _GAIN_BINS).clip(0, _BIN_COUNT - 1)
    scaled_costs = costs * _COST_UNIT
    usual_costs = scaled_costs.take(offsets + bins[..., None])
    evidence = usual_costs - scaled_costs.take(offsets + source_bins[bins])
    # The outermost bins also hold zeros and error codes, which no gain explains.
    evidence[(bins == 0) | (bins == _BIN_COUNT - 1)] = 0
    changes = np.abs(np.diff(bins, axis=0, prepend=bins[:1]))
    evidence *= np.interp(changes, _CHANGE_BINS, _CHANGE_WEIGHTS)[..., None]
    ratios = np.exp(evidence)
    is_rare = usual_costs[..., 0] > _RARE_COST_SHARE * scaled_costs.max(axis=(1, 2))
    # An appliance that cycles shows a gain only in some of its readings.
    recent_counts = stack_shifts(pad_steps(is_rare.T, 3, 0), 4).sum(axis=1).T
    is_unconfirmed = is_rare & (recent_counts == 1)
    is_lone = is_unconfirmed & ~pad_steps(is_rare.T, 0, 1).T[1:]
    neutral = np.float32(1)
    return (
        np.where(is_unconfirmed[..., None], neutral, ratios),
        np.where(is_lone[..., None], neutral, ratios),
    )


def _filter_log_gains(costs: NDArray[np.uint8], loads: Floats, periods: NDArray[np.intp]) -> Floats:
    """Return the expected logarithm of the gain after each of `loads`, [step, device]."""
    provisional, confirmed = _compute_likelihood_ratios(costs, loads, periods)
    start_rate = np.float32(_START_PROBABILITY / len(_GAIN_BINS))
    end_rates = np.full((len(_GAIN_BINS), 1), _END_PROBABILITY, np.float32)
    # The odds of each gain against none, before each reading.
    prior_odds, odds = np.empty_like(confirmed), np.zeros_like(confirmed[0])
    for prior, ratios in zip(prior_odds, confirmed, strict=True):
        usual_odds = odds @ end_rates + (1 - _START_PROBABILITY)
        np.divide(odds * (1 - _END_PROBABILITY) + start_rate, usual_odds, out=prior)
        odds = prior * ratios
    odds = prior_odds * provisional
    total_odds = odds.sum(axis=2)
    shares = np.interp(total_odds / (1 + total_odds), _PROBABILITY_RANGE, (0, 1))
    log_gains = odds @ (_BIN_WIDTH * _GAIN_BINS).astype(np.float32) / total_odds
    return np.asarray(shares * log_gains, np.float32)
