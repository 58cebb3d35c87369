"""Keeps a sensor fault that has ended out of signatures and of the models' statistics.

A fault is a few runs of readings far above all others, or of zeros, at times when the load is
mostly normal. For example, 3 hours of 9999 kW become a gap, and a weekend shutdown does not. What
recurs is a switched load, and what has not ended may be a step. Forecasts do not use this filter.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analog.reductions import compute_median
from meshfl.learning.arrays import Floats, count_steps
from meshfl.learning.calendar import Calendar, count_slots
from meshfl.learning.error_codes import remove_error_codes
from meshfl.learning.order_statistics import find_jump_rows
from meshfl.learning.window import build_batch_calendar, find_readings
from meshfl.readings.series import SeriesBatch

# A fault exceeds every other reading by this factor.
_MIN_FAULT_RATIO = 3
_MAX_RUN_COUNT = 3
# Faults stay if fewer days would remain, since the device could not join its cluster then.
_MIN_REMAINING_DAYS = 2
# Runs recur weekly if their starts lie a week apart, within this tolerance.
_WEEKLY_TOLERANCE_DAYS = 0.25

_Mask = NDArray[np.bool_]


def remove_ended_faults(batch: SeriesBatch, horizon: int) -> None:
    """Replace the faults and error codes in `batch` with NaN, in place."""
    day_steps = count_slots(batch.step_seconds)
    magnitudes = np.abs(batch.values)
    # An error code is such a jump too.
    is_suspect_row = count_steps(magnitudes == 0) >= 2
    is_suspect_row[find_jump_rows(magnitudes, _MIN_FAULT_RATIO)] = True
    if len(rows := np.flatnonzero(is_suspect_row)):
        suspects = replace(batch, values=batch.values[rows])
        remove_error_codes(suspects.values, day_steps, _MIN_REMAINING_DAYS * day_steps)
        _remove_faults(suspects, horizon)
        batch.values[rows] = suspects.values


def _remove_faults(batch: SeriesBatch, horizon: int) -> None:
    ordered = np.sort(np.abs(batch.values))
    lower, upper, is_known = ordered[:, :-2], ordered[:, 1:-1], ordered[:, 2:] >= 0
    is_jump = (upper / _MIN_FAULT_RATIO > lower) & (lower > 0) & is_known
    has_zeros = (ordered[:, 1:2] == 0).any(axis=1)
    for row in np.flatnonzero(is_jump.any(axis=1) | has_zeros):
        calendar, values = build_batch_calendar(batch, horizon), batch.values[row]
        for is_suspect in _iterate_suspects(values, lower[row, is_jump[row]]):
            is_fault = _select_faults(values, is_suspect, calendar)
            remaining_count = np.count_nonzero(find_readings(values) & ~is_fault)
            if remaining_count >= _MIN_REMAINING_DAYS * calendar.slot_count:
                values[is_fault] = np.nan


def _iterate_suspects(values: Floats, thresholds: Floats) -> Iterator[_Mask]:
    """Yield the zeros, then the readings above each of `thresholds`, from the highest."""
    yield values == 0
    for threshold in thresholds[::-1]:
        yield find_readings(values) & (np.abs(values) > threshold)


def _select_faults(values: Floats, is_suspect: _Mask, calendar: Calendar) -> _Mask:
    """Return the runs of `is_suspect` that have ended, or none if they can be a valid load."""
    is_reading, suspects = find_readings(values), values[is_suspect]
    # A zero is the same at any scale, so it does not end a run of high readings.
    (steps,) = (is_suspect | (is_reading & (values != 0))).nonzero()
    run_starts = steps[np.diff(is_suspect[steps], prepend=0) > 0]
    no_faults = np.zeros_like(is_suspect)
    if not 2 <= len(suspects) < len(steps) / 2 or len(run_starts) > _MAX_RUN_COUNT:
        return no_faults
    # One exact value is an error code on any type of day, and two such runs can coincide.
    is_code = bool(suspects.any() and np.mean(suspects == compute_median(suspects)) > 0.5)
    distance_days = (run_starts[:, None] - run_starts) / calendar.slot_count
    weekly_count = np.count_nonzero(np.abs(distance_days - 7) <= _WEEKLY_TOLERANCE_DAYS)
    times = calendar.cells[: len(values)] % calendar.slot_count
    if not is_code:
        times = 2 * times + calendar.step_day_types[: len(values)]
    is_unusual = 2 * np.bincount(times, is_suspect) < np.bincount(times, is_reading)
    if weekly_count > is_code or is_unusual[times[is_suspect]].mean() <= 0.5:
        return no_faults
    last_valid_step = int(steps[~is_suspect[steps]][-1])
    return is_suspect & (np.arange(len(values)) < last_valid_step)
