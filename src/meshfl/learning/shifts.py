"""Forecasts a load that has left its band, without any model.

While half of the last two hours lies outside the band, the forecast is the device's median day,
fitted to those readings. A large, unbroken shift of a regular load is a step, and holds for the
whole horizon. Any other gives way to the model, the sooner the shorter it has lasted.

A load that only shows a usual level at an unusual time, as on a holiday, has rarely stepped. Its
median therefore moves no further than that level.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import (
    Floats,
    compute_median_of_three,
    compute_moving_mean,
    select_ranked,
    stack_lags,
    stack_shifts,
)

# A step changes the load by more than this factor. Models follow smaller shifts by themselves.
MIN_STEP_RATIO = 1.8
# Under this fraction of its mean, a load is idle, and a rise says nothing about its other hours.
MIN_SCALABLE_LOAD = 0.15
# The shares of the last two hours outside the band that make a shift, and a step.
_MIN_SHIFT_SHARE = 0.5
_MIN_STEP_SHARE = 0.65
# A shift that is no step is expected to last this many times as long again.
_REMAINING_DURATION = 2
# The slope is drawn toward 1 as by readings of this fraction of the mean load.
_SLOPE_PRIOR_LOAD = 0.025
_SHIFT_HOURS = 2
# Usual levels reach from this multiple of the median day's lowest load to that of its highest.
_MIN_LEVEL_RATIO = 0.7
_MAX_LEVEL_RATIO = 1.3


class Shift(NamedTuple):
    # [device, horizon, origin]: the fitted median day, and its weight against the model.
    forecasts: Floats
    weights: Floats
    # [device, 1, origin]: the size of the load, relative to the usual one.
    ratios: Floats
    # [device, 1, origin]: the level that limits the median's shift, or NaN for no limit.
    levels: Floats

    def limit_medians(self, medians: Floats, shifted_medians: Floats) -> Floats:
        bounds = np.minimum(medians, self.levels), np.maximum(medians, self.levels)
        limited = np.fmin(np.fmax(shifted_medians, bounds[0]), bounds[1])
        # Half of such rises end three times sooner than `weights` assumes.
        shares = np.where(self.levels > medians, self.weights**2, np.float32(1))
        return np.asarray(medians + shares * (limited - medians))


def count_shift_steps(slot_count: int) -> int:
    """Return the number of steps that decide on a shift. It takes three to outvote a spike."""
    return max(slot_count * _SHIFT_HOURS // 24, 3)


def find_shift_sources(
    loads: Floats,
    expected_loads: Floats,
    is_outside: NDArray[np.bool_],
    is_lone: NDArray[np.bool_],
    slot_count: int,
) -> NDArray[np.intp]:
    """Return each step's own index, or for a gap in a shift, that of the reading before it.

    The readings on both sides of such a gap differ from their `expected_loads` by a similar factor
    or, except in an outage, a similar offset.
    """
    steps = np.arange(loads.shape[1])
    previous = np.maximum.accumulate(steps * (loads == loads), axis=1)
    shares = stack_lags(is_outside.astype(np.float32), count_shift_steps(slot_count)).mean(axis=1)
    is_shifted = is_outside & ~is_lone & (shares >= _MIN_SHIFT_SHARE)
    following = np.minimum.accumulate(np.where(loads == loads, steps, steps[-1])[:, ::-1], axis=1)
    with np.errstate(all="ignore"):
        deviations = np.array([loads / expected_loads - 1, loads - expected_loads])
        before, after = (
            np.take_along_axis(deviations, i[None], 2) for i in (previous, following[:, ::-1])
        )
        has_changed, has_new_offset = np.abs(after - before) > (_MAX_LEVEL_RATIO - 1) * abs(before)
    has_changed &= has_new_offset | (np.take_along_axis(loads, previous, 1) == 0)
    return np.where(np.take_along_axis(is_shifted, previous, 1) & ~has_changed, previous, steps)


def forecast_shifts(
    loads: Floats,
    expected_loads: Floats,
    is_outside: NDArray[np.bool_],
    is_lone: NDArray[np.bool_],
    sources: NDArray[np.intp],
    is_regular: NDArray[np.bool_],
    median_days: Floats,
    slot_count: int,
    origin_count: int,
) -> Shift | None:
    """Return None if no load has shifted at any of the last `origin_count` steps.

    `loads` is [device, step] in units of the device's mean, with NaN for a gap, and starts a day
    before the origins. `expected_loads` also covers the horizon. `median_days` holds the
    expected loads of all day types. No shift starts where `is_lone` marks a repeated reading.
    `sources` is the result of find_shift_sources.
    """
    step_count = count_shift_steps(slot_count)
    origins = slice(None), None, slice(-origin_count, None)
    lags = stack_lags(is_outside.astype(np.float32), max(slot_count, step_count))
    lags = lags[:, :, -origin_count:]
    shares = lags[:, :1] * lags[:, :step_count].mean(axis=1, keepdims=True)
    outside_counts = np.maximum(lags.sum(axis=1, keepdims=True), 1)
    is_shifted = (shares >= _MIN_SHIFT_SHARE) & ~is_lone[origins]
    # Within a gap, `sources` depends on a reading after the origin.
    is_shifted &= ~np.isnan(loads[origins])
    if not is_shifted.any():
        return None
    expected_past = expected_loads[:, : loads.shape[1]]
    actual, expected = (np.take_along_axis(series, sources, 1) for series in (loads, expected_past))
    slopes, offsets = _fit_lines(actual, expected, is_regular, step_count)
    slopes = np.where(is_shifted, slopes[origins], np.float32(1))
    is_step = (slopes > MIN_STEP_RATIO) | (slopes < 1 / MIN_STEP_RATIO)
    is_step &= is_regular[:, None, None] & (shares > _MIN_STEP_SHARE)
    decay_rates = ~is_step / (_REMAINING_DURATION * outside_counts)
    usual = stack_shifts(expected_loads[:, loads.shape[1] - origin_count + 1 :], origin_count).mT
    leads = np.arange(usual.shape[1], dtype=np.float32)[:, None]
    weights = is_shifted * np.exp(-leads * decay_rates)
    levels = _find_usual_levels(loads, is_outside, is_regular, median_days, slot_count)
    # One reading suffices to show that the load is returning.
    levels = loads.clip(np.minimum(levels, expected_past), np.maximum(levels, expected_past))
    return Shift(usual * slopes + offsets[origins], weights, np.abs(slopes), levels[origins])


def limit_forecasts(
    forecasts: Floats, loads: Floats, expected_loads: Floats, median_days: Floats
) -> Floats:
    """Keep a shift's `forecasts` within the usual levels on each side that the load has not left.

    A load that has left them must return to `expected_loads` before the limit applies again.
    Both series cover the whole window, since a step's last peak can precede a weekend.
    """
    origins, steps = slice(-forecasts.shape[2], None), np.arange(1, loads.shape[1] + 1)
    lasting_loads = compute_median_of_three(loads)
    tolerances = (_MAX_LEVEL_RATIO - 1) * np.abs(expected_loads)
    is_expected = compute_median_of_three(np.abs(loads - expected_loads) - tolerances) <= 0
    for sign in (1, -1):
        limits = _MAX_LEVEL_RATIO * (sign * median_days).max(axis=1, initial=0, keepdims=True)
        has_returned = is_expected & (sign * expected_loads > MIN_SCALABLE_LOAD)
        events = np.array([sign * lasting_loads > limits, has_returned])
        exit_steps, return_steps = np.maximum.accumulate(events * steps, axis=2)[:, :, origins]
        is_unlimited = (exit_steps > return_steps) | np.isnan(lasting_loads[:, origins])
        limited = sign * np.minimum(sign * forecasts, limits[:, None])
        forecasts = np.where(is_unlimited[:, None], forecasts, limited)
    return forecasts


def _find_usual_levels(
    loads: Floats,
    is_outside: NDArray[np.bool_],
    is_regular: NDArray[np.bool_],
    median_days: Floats,
    slot_count: int,
) -> Floats:
    """Return the level at each step, or NaN for a day after a regular load had an unusual one."""
    levels = compute_median_of_three(loads)
    low = _MIN_LEVEL_RATIO * median_days.min(axis=1, keepdims=True)
    high = _MAX_LEVEL_RATIO * median_days.max(axis=1, keepdims=True)
    # An exporting load passes through every level, so none indicates a holiday.
    is_unusual = is_outside & is_regular[:, None] & ((levels < low) | (levels > high) | (low < 0))
    has_stepped = compute_moving_mean(is_unusual.astype(np.float32), slot_count) > 0
    return np.where(has_stepped, np.float32(np.nan), levels)


def _fit_lines(
    loads: Floats, expected_loads: Floats, is_regular: NDArray[np.bool_], step_count: int
) -> tuple[Floats, Floats]:
    """Return the slope and offset that map `expected_loads` to the last `step_count` of `loads`.

    The slope explains what it can, and the offset the rest.
    """
    is_reading = loads == loads
    actual, usual = np.where(is_reading, [loads, expected_loads], np.float32(0))
    squares = usual * usual + np.float32(_SLOPE_PRIOR_LOAD**2)
    ratios = compute_median_of_three(1 + (actual - usual) * usual / squares)
    weights = stack_lags(squares, step_count - 2)
    slopes = (weights * stack_lags(ratios, step_count - 2)).sum(axis=1) / weights.sum(axis=1)
    # An irregular or idle load that rises has switched something on, rather than grown as a whole.
    is_scalable = is_regular[:, None] & (weights.mean(axis=1) > MIN_SCALABLE_LOAD**2)
    slopes = np.where(is_scalable, slopes, slopes.clip(0, 1))
    residuals = stack_lags(loads, 3) - slopes[:, None] * stack_lags(expected_loads, 3)
    return slopes, np.nan_to_num(select_ranked(residuals.swapaxes(0, 1), 0.5))
