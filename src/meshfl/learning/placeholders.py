"""Finds what a faulty sensor reported for a while, wherever it lies in the history.

Such a fault lies far above or below every other lasting load. It is one exact value, or else whole
days at a wrong scale. What recurs is a switched load, and what has not ended may be a step.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, compute_median_of_three
from meshfl.learning.shifts import MIN_STEP_RATIO

# In a shorter history, two runs can be a daily habit.
_MIN_DAYS_FOR_TWO_RUNS = 3
_WEEK_DAYS = 7

_Mask = NDArray[np.bool_]


def remove_placeholders(values: Floats, slot_count: int) -> Floats:
    """Return one device's rounded `values`, [step], with NaN for each fault that has ended."""
    (steps,) = (values == values).nonzero()
    stop = np.flatnonzero(values[steps] != values[steps[-1]]).max(initial=-1) + 1
    steps, final_start, values = steps[:stop], int(steps[stop]), values.copy()
    while (is_fault := _find_fault(values, steps, final_start, slot_count)) is not None:
        values[steps[is_fault]] = np.nan
        steps = steps[~is_fault]
    return values


def _find_fault(
    values: Floats, steps: NDArray[np.intp], final_start: int, slot_count: int
) -> _Mask | None:
    """Return a mask of `steps`, which precede the run of equal `values` from `final_start` on."""
    magnitudes = np.abs(values[steps])
    for is_suspect in _iterate_suspects(magnitudes, slot_count):
        padded = np.concatenate([[False], is_suspect, [False]])
        run_starts = steps[is_suspect > padded[:-2]]
        # The final run is never removed, but it shows that its value recurs.
        if abs(values[final_start]) in magnitudes[is_suspect]:
            run_starts = np.append(run_starts, final_start)
        if is_habit(run_starts, len(steps), slot_count):
            continue
        # The adjacent steps can average the fault with valid readings.
        is_affected = padded[:-2] | is_suspect | padded[2:]
        others = magnitudes[~is_affected]
        if len(others) < max(min(int(is_suspect.sum()), slot_count), 3):
            continue
        lasting = compute_median_of_three(others[None])[0, 2:]
        low, high = lasting.min() / MIN_STEP_RATIO, lasting.max() * MIN_STEP_RATIO
        is_beyond = (magnitudes < low) | (magnitudes > high)
        # Between two constant levels, nothing shows which one is the fault.
        if lasting.min() < lasting.max() and is_beyond[is_suspect].all():
            return np.asarray(is_affected & is_beyond)
    return None


def _iterate_suspects(magnitudes: Floats, slot_count: int) -> Iterator[_Mask]:
    """Yield the extreme repeated values, then the smaller side of each gap between magnitudes."""
    if len(repeated := magnitudes[1:][magnitudes[1:] == magnitudes[:-1]]):
        yield magnitudes == repeated.max()
        yield magnitudes == repeated.min()
    ordered = np.sort(magnitudes)
    for index in np.flatnonzero(ordered[1:] > MIN_STEP_RATIO * ordered[:-1]):
        is_suspect = (magnitudes > ordered[index]) == (2 * (index + 1) >= len(ordered))
        if is_suspect.sum() >= slot_count and not is_suspect[-1]:
            yield is_suspect


def is_habit(run_starts: NDArray[np.intp], reading_count: int, slot_count: int) -> bool:
    if len(run_starts) != 2:
        return len(run_starts) > 2
    is_weekly = abs((run_starts[1] - run_starts[0]) / slot_count - _WEEK_DAYS) <= 0.25
    return bool(is_weekly) or reading_count < _MIN_DAYS_FOR_TWO_RUNS * slot_count
