"""Finds changes of a load that no factor describes: an added constant load, or another season.

A change can lie at a long gap, or on a day whose mean differs from that of the previous day of its
type. A line maps the earlier median day to the later readings. It counts if it halves a factor's
error on days that it was not fitted to, so neither one holiday nor one cloudy day transforms a
history.
"""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, count_steps, select_ranked
from meshfl.learning.calendar import DAY_TYPE_COUNT, Calendar
from meshfl.learning.levels import MAX_FACTOR, MIN_STEP_MULTIPLE
from meshfl.learning.shifts import count_shift_steps

# Readings that need more transforms are dropped.
_MAX_TRANSFORM_COUNT = 6
# The reading buffer shortens longer gaps to two weeks, less a change of the clocks.
_MIN_GAP_DAYS = 13
_MIN_DAY_RATIO = 1.25
_MAX_ERROR_RATIO = 0.5
# A line needs a day of later readings, and at least this many.
_MIN_READING_COUNT = 24
# The earlier median day comes from this many of the newest days with readings.
_PROFILE_DAYS = 14
# A slope counts fully only if its readings cover this share of the median day's variance.
_MIN_VARIANCE_SHARE = 0.25


def count_resumed_readings(is_reading: NDArray[np.bool_], slot_count: int) -> int:
    """Return the number of readings after the last long gap in `is_reading`, [step]."""
    return int(is_reading[max(_find_gap_ends(is_reading, slot_count), default=0) :].sum())


def fit_transforms(values: Floats, calendar: Calendar) -> Floats:
    """Return the transforms of one device's `values`, [step], from the oldest to the newest.

    Each row is the number of newest steps that it omits, a slope and an offset, or else zeros.
    """
    rows, values, changes = [], values.copy(), _find_changes(values, calendar)
    has_ended = False
    for change, following in pairwise([*changes, slice(len(values), None)]):
        if line := _fit_change(values, calendar, change, following.start):
            index, slope, offset, has_ended = line
            rows.append((len(values) - index, slope, offset))
            apply_transforms(np.array(rows[-1:], np.float32), values)
    if has_ended:
        # A return to the earlier load needs no two days to be confirmed.
        rows.pop()
    if len(rows) > _MAX_TRANSFORM_COUNT:
        rows = rows[-_MAX_TRANSFORM_COUNT:]
        rows[0] = rows[0][0], np.nan, np.nan
    return np.array(rows + [(0, 0, 0)] * (_MAX_TRANSFORM_COUNT - len(rows)), np.float32)


def apply_transforms(transforms: Floats, values: Floats) -> None:
    """Transform `values` in place. They must end where those of fit_transforms did."""
    for step_count, slope, offset in transforms:
        older = values[: -int(step_count)]
        older[:] = slope * older + offset


def _find_gap_ends(is_reading: NDArray[np.bool_], slot_count: int) -> NDArray[np.intp]:
    (steps,) = is_reading.nonzero()
    return np.asarray(steps[1:][np.diff(steps) > _MIN_GAP_DAYS * slot_count])


def _find_changes(values: Floats, calendar: Calendar) -> list[slice]:
    """Return the ranges of steps that can contain a change. That of a long gap is empty."""
    slot_count, grid = calendar.slot_count, np.abs(calendar.fold_series(values[None], np.nan)[0])
    (days,) = (count_steps(grid == grid) > 0.8 * slot_count).nonzero()
    levels, day_types = np.log(np.nanmean(grid[days], axis=1) + 1e-30), calendar.day_types[days]
    differences = [np.diff(levels[day_types == day_type]) for day_type in range(DAY_TYPE_COUNT)]
    usual_difference = np.median(np.abs(np.concatenate([[0], *differences])))
    threshold = max(np.log(_MIN_DAY_RATIO), MIN_STEP_MULTIPLE * usual_difference)
    gap_ends = _find_gap_ends(values == values, slot_count)
    changes = [slice(end, end) for end in gap_ends.tolist()]
    # By the number of earlier gaps and the day type: the newest level since the last change.
    previous_levels: dict[tuple[int, int], float] = {}
    gap_counts = (calendar.cells[gap_ends] // slot_count).searchsorted(days, "right")
    for day, level, gap_count, day_type in zip(days, levels, gap_counts, day_types, strict=True):
        if abs(level - previous_levels.get((gap_count, day_type), level)) > threshold:
            cells = (day - 1) * slot_count, (day + 1) * slot_count
            changes.append(slice(*calendar.cells.searchsorted(cells).tolist()))
            previous_levels.clear()
        else:
            previous_levels[gap_count, day_type] = level
    return sorted(changes, key=lambda change: change.start)


def _fit_change(
    values: Floats, calendar: Calendar, change: slice, stop: int
) -> tuple[int, float, float, bool] | None:
    """Return the index within `change`, the slope, the offset, and whether the load has returned.

    Return None unless a line explains the `values` from `change` to the index `stop`.
    """
    grid = calendar.fold_series(values[None, : change.start], np.nan)[0]
    grid[np.flatnonzero((grid == grid).any(axis=1))[:-_PROFILE_DAYS]] = np.nan
    is_type = calendar.day_types == np.arange(DAY_TYPE_COUNT)[:, None]
    profile = np.array([select_ranked(np.where(m[:, None], grid, np.nan), 0.5) for m in is_type])
    usual = calendar.unfold_grid(profile[calendar.day_types])[: len(values)]
    (steps,) = np.isfinite(values - usual)[:stop].nonzero()
    steps = steps[steps >= change.stop]
    is_odd_day = calendar.cells[steps] // calendar.slot_count % 2 == 1
    if len(steps) < max(calendar.slot_count, 24) or is_odd_day.all() or not is_odd_day.any():
        return None
    expected, actual = np.array([usual[steps], values[steps]], np.float64)
    min_variance = _MIN_VARIANCE_SHARE * float(np.nanvar(profile, dtype=np.float64))
    line_error = 0.0
    for is_fitted in (is_odd_day, ~is_odd_day):
        slope, offset = _fit_line(expected[is_fitted], actual[is_fitted], min_variance)
        line_error += np.abs(slope * expected + offset - actual)[~is_fitted].sum()
    factor = np.abs(actual).sum() / (np.abs(expected).sum() or np.inf)
    slope, offset = _fit_line(expected, actual, min_variance)
    is_better = line_error < _MAX_ERROR_RATIO * np.abs(factor * expected - actual).sum()
    if not (is_better and 1 / MAX_FACTOR < slope < MAX_FACTOR):
        return None
    excess_errors = np.abs(values - usual) - np.abs(values - slope * usual - offset)
    index = change.start + int(np.append(0, np.nancumsum(excess_errors[change])).argmin())
    return_error = -np.nancumsum(excess_errors[index:][::-1]).min()
    min_return_error = count_shift_steps(calendar.slot_count) * excess_errors[steps].max()
    return index, slope, offset, bool(return_error > min_return_error)


def _fit_line(
    expected: NDArray[np.float64], actual: NDArray[np.float64], min_variance: float
) -> tuple[float, float]:
    """Return the slope and the offset. The slope nears 1 where `expected` varies too little."""
    deviations = expected - expected.mean()
    variance = max(deviations.var(), min_variance) or np.inf
    slope = 1 + float((deviations * (actual - expected)).mean() / variance)
    return slope, float(np.median(actual - slope * expected))
