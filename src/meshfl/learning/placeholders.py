"""Finds what a faulty sensor reported for a while, wherever it lies in the history.

Such a fault lies far above or below every other lasting load. It is one exact value, or else
readings at a wrong scale. What recurs is a switched load, and what has not ended may be a step.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, compute_median_of_three, count_steps, select_ranked
from meshfl.learning.levels import MAX_FACTOR
from meshfl.learning.shifts import MIN_STEP_RATIO

# An error code, and under a day of readings at a wrong scale, exceed the others by this factor.
_MIN_FAULT_RATIO = 3.0
_WEEK_DAYS = 7
# This many days outlast a weekend, and so show a device's level.
_LEVEL_DAYS = 3
# Days at a wrong scale have at least this correlation with the mean day before them.
_MIN_SHAPE_CORRELATION = 0.9
# Under this share of their readings has the earlier scale, and this many such readings end them.
_MAX_VALID_SHARE = 0.1
_MIN_VALID_COUNT = 2

_Mask = NDArray[np.bool_]


def remove_placeholders(
    values: Floats, slot_count: int, is_working_day: _Mask | None = None
) -> Floats:
    """Return one device's rounded `values`, [step], with NaN for each fault that has ended.

    Without `is_working_day`, [step], under a day at a wrong scale is no fault.
    """
    values = values.copy()
    values[find_rescaled_days(values, slot_count)] = np.nan
    (steps,) = (values == values).nonzero()
    stop = np.flatnonzero(values[steps] != values[steps[-1]]).max(initial=-1) + 1
    steps = steps[:stop]
    if is_working_day is None:
        is_working_day = np.zeros(len(values), np.bool_)
    while (is_fault := _find_fault(values, steps, slot_count, is_working_day)) is not None:
        values[steps[is_fault]] = np.nan
        steps = steps[~is_fault]
    return values


def has_suspect_level(values: Floats, slot_count: int) -> bool:
    """Return whether the mean of the newest days of `values` is far above the oldest days' peak."""
    lasting = _list_lasting_magnitudes(values)
    newest = lasting[-_LEVEL_DAYS * slot_count :]
    return bool(newest.sum() > len(newest) * _compute_fault_threshold(lasting, slot_count))


def has_ended_fault(values: Floats, slot_count: int) -> bool:
    """Return whether remove_placeholders removes a level over MAX_FACTOR times the rest."""
    peak, screened_peak = (
        _list_lasting_magnitudes(series).max(initial=0)
        for series in (values, remove_placeholders(values, slot_count))
    )
    return bool(peak > MAX_FACTOR * screened_peak)


def _list_lasting_magnitudes(values: Floats) -> Floats:
    return compute_median_of_three(np.abs(values[None, values == values]))[0, 2:]


def _compute_fault_threshold(magnitudes: Floats, slot_count: int) -> float:
    """Return a multiple of the peak in the oldest quarter, or at least days, of `magnitudes`."""
    oldest = magnitudes[: max(len(magnitudes) // 4, _LEVEL_DAYS * slot_count)]
    return _MIN_FAULT_RATIO * float(oldest.max(initial=0))


def find_rescaled_days(values: Floats, slot_count: int) -> slice:
    """Return an ended range of over a day that repeats the earlier days at a far higher scale.

    If a load reaches 0 each day, its magnitudes alone show such a range as a daily habit.
    """
    magnitudes = np.abs(values)
    threshold = _compute_fault_threshold(magnitudes[values == values], slot_count)
    (high_steps,) = (magnitudes > threshold).nonzero()
    if not len(high_steps) or np.ptp(high_steps) < slot_count:
        return slice(0)
    steps = slice(high_steps[0], high_steps[-1] + 1)
    usual = _compute_mean_day(magnitudes, slice(steps.start), slot_count)
    scaled = _compute_mean_day(magnitudes, steps, slot_count)
    covariance = np.mean((usual - usual.mean()) * (scaled - scaled.mean()))
    if (
        scaled.mean() < MAX_FACTOR * usual.mean()
        or covariance <= _MIN_SHAPE_CORRELATION * usual.std() * scaled.std()
    ):
        return slice(0)
    # An idle load does not show its scale, so only the hours above the daily mean count.
    expected = np.resize(usual, len(values))
    is_active = (expected > usual.mean()) & (magnitudes > expected / _MIN_FAULT_RATIO)
    is_valid = is_active & (magnitudes <= threshold)
    is_unbroken = is_valid[steps].sum() < _MAX_VALID_SHARE * is_active[steps].sum()
    # An added load with shorter hours leaves the earlier one visible each day.
    is_valid &= np.resize(scaled > scaled.mean(), len(values))
    has_ended = is_valid[steps.stop :].sum() >= _MIN_VALID_COUNT
    return steps if is_unbroken and has_ended else slice(0)


def _compute_mean_day(values: Floats, steps: slice, slot_count: int) -> Floats:
    """Return the mean of `values[steps]` for each slot, or 0 for a slot without readings."""
    indexes = np.arange(len(values))[steps][np.isfinite(values[steps])]
    sums = np.bincount(indexes % slot_count, values[indexes], slot_count)
    counts = np.bincount(indexes % slot_count, minlength=slot_count)
    return np.asarray(sums / np.maximum(counts, 1), np.float32)


def find_suspect_rows(values: Floats) -> NDArray[np.intp]:
    """Return the rows of `values`, [device, step], that can have a fault far above their loads."""
    ordered = np.sort(np.abs(values))
    lower, upper, is_known = ordered[:, :-2], ordered[:, 1:-1], ordered[:, 2:] >= 0
    rows, indexes = ((upper / MIN_STEP_RATIO > lower) & (lower > 0) & is_known).nonzero()
    return np.unique(rows[2 * indexes >= is_known[rows].sum(axis=1)])


def find_dropouts(values: Floats) -> _Mask:
    """Return the mask of each row's lowest magnitude, if it repeats in too few runs for a habit."""
    magnitudes = np.abs(values)
    is_lowest = magnitudes == np.fmin.reduce(magnitudes, axis=1, keepdims=True, initial=np.inf)
    run_counts = count_steps(is_lowest[:, :-1] & (magnitudes[:, 1:] > magnitudes[:, :-1]))
    is_rare = (run_counts <= count_required_runs(False)) & (count_steps(is_lowest) > run_counts)
    return np.asarray(is_lowest & (is_rare & (run_counts > 0))[:, None])


def _find_fault(
    values: Floats, steps: NDArray[np.intp], slot_count: int, is_working_day: _Mask
) -> _Mask | None:
    """Return a mask of `steps`, which precede the final run of equal `values`."""
    magnitudes, is_reading = np.abs(values[steps]), values == values
    for is_suspect in _iterate_suspects(magnitudes, slot_count):
        suspects = magnitudes[is_suspect]
        # The adjacent steps can average the fault with valid readings.
        is_affected = _dilate_mask(is_suspect, 1)
        others = magnitudes[~is_affected]
        if len(others) < max(min(len(suspects), slot_count), 3):
            continue
        lasting = compute_median_of_three(others[None])[0, 2:]
        low, high = lasting.min() / MIN_STEP_RATIO, lasting.max() * MIN_STEP_RATIO
        is_beyond = (magnitudes < low) | (magnitudes > high)
        # Between two constant levels, nothing shows which one is the fault.
        if lasting.min() == lasting.max() or not is_beyond[is_suspect].all():
            continue
        # The final run is never removed, but it shows that its value recurs.
        is_event = np.abs(values) >= suspects.min() / MIN_STEP_RATIO
        is_event &= np.abs(values) <= suspects.max() * MIN_STEP_RATIO
        min_count = count_required_runs(is_error_code(suspects, lasting))
        is_observed, min_day_count = is_reading, min_count
        if len(suspects) < slot_count and np.ptp(suspects) > 0:
            # It can be the first of daily peaks, and a weekend does not disprove that.
            is_observed, min_day_count = is_reading & is_working_day, 1
        run_starts = _find_run_starts(is_event, is_reading)
        if (
            len(run_starts) > min_count
            # One run that fills most of the history does not recur.
            or (
                len(run_starts) >= min(min_day_count, 2)
                and recurs_daily(is_event, is_observed, slot_count, min_day_count)
            )
            or recurs_weekly(run_starts, slot_count, min_count)
            # Working days do not disprove a load that runs only on other days.
            or (
                not is_working_day[is_event].any()
                and recurs_daily(is_event, is_reading & ~is_working_day, slot_count, min_count)
            )
        ):
            continue
        is_fault = is_affected & is_beyond
        if np.ptp(suspects) > 0:
            # Their last run may continue.
            is_fault[np.flatnonzero(~is_suspect)[-1] :] &= not is_suspect[-1]
        if is_fault.any():
            return np.asarray(is_fault)
    return None


def _iterate_suspects(magnitudes: Floats, slot_count: int) -> Iterator[_Mask]:
    """Yield the extreme repeated values, then the smaller side of each gap between magnitudes."""
    if len(repeated := magnitudes[1:][magnitudes[1:] == magnitudes[:-1]]):
        yield magnitudes == repeated.max()
        yield magnitudes == repeated.min()
    ordered = np.sort(magnitudes)
    for index in np.flatnonzero(ordered[1:] > MIN_STEP_RATIO * ordered[:-1]):
        is_upper_side = 2 * (index + 1) >= len(ordered)
        is_suspect = (magnitudes > ordered[index]) == is_upper_side
        is_far = is_upper_side and ordered[index + 1] > _MIN_FAULT_RATIO * ordered[index]
        if is_suspect.sum() >= (min(2, slot_count) if is_far else slot_count):
            yield is_suspect


def is_error_code(suspects: Floats, others: Floats) -> bool:
    """Return whether the magnitudes `suspects` are one value, far above varying `others`.

    A constant appliance also repeats one value, but its meter otherwise shows a flat standby load.
    """
    if np.ptp(suspects) > 0:
        return False
    low, high = (select_ranked(others, fraction) for fraction in (0.05, 0.95))
    return bool(suspects[0] > _MIN_FAULT_RATIO * high and high > MIN_STEP_RATIO * low)


def count_required_runs(is_code: bool) -> int:
    """Return how many daily or weekly runs make a habit. Two error codes can coincide."""
    return 3 if is_code else 2


def recurs_daily(is_event: _Mask, is_observed: _Mask, slot_count: int, min_day_count: int) -> bool:
    """Return whether most steps of `is_event` have an event at that time on most days.

    Both masks are [step]. A day without such an event counts only where `is_observed`.
    """
    # A change of the clocks moves a timer by an hour.
    is_near = _dilate_mask(is_event, slot_count // 24)
    slots = np.arange(len(is_event)) % slot_count
    event_days = np.bincount(slots, is_near)
    other_days = np.bincount(slots, is_observed & ~is_near)
    is_daily = (event_days >= min_day_count) & (event_days > other_days)
    return bool(is_daily[slots[is_event]].mean() > 0.5)


def recurs_weekly(run_starts: NDArray[np.intp], slot_count: int, min_count: int) -> bool:
    """Return whether most of `run_starts` lie a week from another one, within 6 hours."""
    distance_days = np.abs(run_starts[:, None] - run_starts) / slot_count
    weekly_count = int((np.abs(distance_days - _WEEK_DAYS) <= 0.25).any(axis=1).sum())
    return weekly_count >= min_count and 2 * weekly_count > len(run_starts)


def _find_run_starts(is_event: _Mask, is_reading: _Mask) -> NDArray[np.intp]:
    """A gap does not end a run."""
    return np.flatnonzero(is_reading)[np.diff(is_event[is_reading], prepend=0) > 0]


def _dilate_mask(mask: _Mask, offset: int) -> _Mask:
    """Return the union of `mask` and its shifts by `offset` in both directions."""
    padding = np.zeros(offset, np.bool_)
    padded = np.concatenate([padding, mask, padding])
    return np.asarray(padded[: len(mask)] | mask | padded[2 * offset :])
