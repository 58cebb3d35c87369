"""Turns readings far above all others into gaps, unless they behave like a switched load.

For example, 65535 among readings under 60 kW is an error code, however often it recurs, but a daily
630 kW among readings of 2 kW is a pump. The network cannot learn this difference, since it is free
of scale: to it, a daily code is a timer.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, count_steps
from meshfl.learning.order_statistics import find_jump_rows
from meshfl.learning.rounding import round_readings
from meshfl.readings.register_limits import REGISTER_LIMITS_KW

# A fault exceeds every other magnitude, plus _STANDBY_KW, by this factor. The sum keeps any load of
# under 300 kW from counting as one, however small its standby load is.
_MIN_FAULT_RATIO, _STANDBY_KW = 30, 10
_MAX_CODE_COUNT = 2
# A single reading needs only this factor.
_MIN_SPIKE_RATIO = 3
# The rounding makes a steady load as exact as a code, so only its value separates them. A code is
# the limit of a register, in kW or in tenths of one, or exceeds what a feeder carries.
_MIN_ARBITRARY_CODE_KW = 30_000
_ROUNDED_LIMITS_KW = frozenset(round_readings(REGISTER_LIMITS_KW).tolist())
# This share of a scheduled load's readings has a counterpart a day or a week away.
_MIN_RECURRING_SHARE = 0.75
# A load without a schedule starts on at least this many days.
_MIN_FREQUENT_DAY_COUNT = 5


def remove_error_codes(values: Floats, day_steps: int, min_remaining_count: int = 1) -> None:
    """Replace the faults in `values`, [device, step] in kW, with NaN.

    A row keeps them if its other readings are fewer than they, or than `min_remaining_count`.
    """
    magnitudes = np.abs(values)
    (rows,) = (np.fmax.reduce(magnitudes, 1, initial=0) > _MIN_FAULT_RATIO * _STANDBY_KW).nonzero()
    if len(rows):
        rows = rows[find_jump_rows(magnitudes[rows], _MIN_FAULT_RATIO)]
    if not len(rows):
        return
    ordered = np.sort(magnitudes[rows])
    lower, upper = ordered[:, :-1], ordered[:, 1:]
    is_jump = (upper / _MIN_FAULT_RATIO > lower + _STANDBY_KW) & (lower > 0)
    # From the highest jump of each row to its lowest.
    for index, rank in np.argwhere(is_jump)[::-1]:
        series = values[rows[index]]
        is_high = np.abs(series) > lower[index, rank]
        if rank + 1 >= max(int(is_high.sum()), min_remaining_count):
            series[_select_faults(series, is_high, day_steps)] = np.nan


def can_be_code(load_kw: float) -> bool:
    if abs(load_kw) <= _MIN_FAULT_RATIO * _STANDBY_KW:
        return False
    (magnitude_kw,) = round_readings(np.array([abs(load_kw)], np.float32)).tolist()
    return magnitude_kw >= _MIN_ARBITRARY_CODE_KW or magnitude_kw in _ROUNDED_LIMITS_KW


def _select_faults(series: Floats, is_high: NDArray[np.bool_], day_steps: int) -> NDArray[np.bool_]:
    levels = set(series[is_high].tolist())
    if len(levels) <= _MAX_CODE_COUNT and all(map(can_be_code, levels)):
        return is_high
    if is_scheduled(is_high, day_steps) or is_frequent(series, is_high, day_steps):
        return np.zeros_like(is_high)
    # What has not ended may be a step.
    last_step = int(np.flatnonzero(np.isfinite(series) & ~is_high)[-1])
    return is_high & (np.arange(len(series)) < last_step)


def is_scheduled(is_high: NDArray[np.bool_], day_steps: int) -> bool:
    is_recurring = np.zeros_like(is_high)
    for lag in day_steps, 7 * day_steps:
        is_recurring[lag:] |= is_high[:-lag]
        is_recurring[:-lag] |= is_high[lag:]
    return bool(is_recurring[is_high].mean() >= _MIN_RECURRING_SHARE)


def is_frequent(series: Floats, is_high: NDArray[np.bool_], day_steps: int) -> bool:
    """Return whether a load that is no code has switched on, for several readings, on many days."""
    (steps,) = np.isfinite(series).nonzero()
    loads, days = series[steps], set()
    edges = np.flatnonzero(np.diff(is_high[steps], prepend=False, append=False))
    for start, stop in edges.reshape(-1, 2).tolist():
        # Equal loads within an hour can be the repeats of one reading.
        is_run = stop - start > max(day_steps / 24, 1) or len(set(loads[start:stop].tolist())) > 1
        if is_run and not can_be_code(float(loads[start])):
            days.add((steps[-1] - steps[start]) // day_steps)
    return len(days) >= _MIN_FREQUENT_DAY_COUNT


def remove_lone_spikes(values: Floats) -> None:
    """Edit `values`, [device, step]: a reading far above all others of its row is a gap.

    The bound of a forecast excludes that load anyway, but it would pass for a sign of a step.
    """
    magnitudes, rows = np.fmax(np.abs(values), 0), np.arange(len(values))
    columns = magnitudes.argmax(axis=1)
    peaks, magnitudes[rows, columns] = magnitudes[rows, columns], 0
    next_peaks = magnitudes.max(axis=1)
    for row in np.flatnonzero((peaks > _MIN_SPIKE_RATIO * next_peaks) & (next_peaks > 0)):
        values[row, columns[row]] = np.nan


def remove_lone_zeros(values: Floats, is_repeat: NDArray[np.bool_] | None) -> None:
    """Edit `values`, [device, step]: the only 0 of a row is a gap, and so are its repeats."""
    is_zero = values == 0
    readings = values if is_repeat is None else np.where(is_repeat, np.float32(np.nan), values)
    # The bound needs two other readings.
    is_lone = (count_steps(readings == 0) == 1) & (count_steps(np.abs(readings) > 0) > 1)
    values[is_zero & is_lone[:, None]] = np.nan
