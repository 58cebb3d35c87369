"""Validates posted readings, and sums the logged ones per step."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from meshfl.errors import InputError
from meshfl.readings.log import ENTRY_TYPE, Entries, Readings, join_readings
from meshfl.readings.register_limits import find_averaged_readings, find_register_limits
from meshfl.readings.series import MAX_PLAUSIBLE_LOAD_KW, MAX_TIMESTAMP

MICROSECONDS_PER_SECOND = 1_000_000
MAX_TIMESTAMP_US = MAX_TIMESTAMP * MICROSECONDS_PER_SECOND


class StepTotals(NamedTuple):
    """The ascending steps that have posted readings."""

    steps: NDArray[np.int64]
    sums: NDArray[np.float64]
    counts: NDArray[np.int64]
    newest_us: int
    # Whether the last step has a reading at a register's limit.
    has_final_limit: bool = False

    def compute_means(self) -> NDArray[np.float32]:
        return (self.sums / self.counts).astype(np.float32)


def build_entries(
    devices: ArrayLike, timestamps: ArrayLike, loads: ArrayLike, first_index: int = 0
) -> Entries:
    """Return log entries for loads at Unix seconds. `devices` is one index, or one per load.

    A load beyond MAX_PLAUSIBLE_LOAD_KW becomes a gap. The log has no negative timestamps, so they
    become 0, which no window uses. An error counts the loads from `first_index`.
    """
    seconds, values = np.asarray(timestamps, np.float64), np.asarray(loads, np.float64)
    if seconds.ndim != 1 or seconds.shape != values.shape:
        raise InputError(f"got {seconds.size} timestamps for {values.size} loads")
    if not (is_valid := seconds < MAX_TIMESTAMP).all():
        index = first_index + is_valid.argmin()
        raise InputError(f"timestamp at index {index} is not before the year 2100")
    entries = np.empty(len(seconds), ENTRY_TYPE)
    entries["device"] = devices
    entries["load_kw"] = np.where(np.abs(values) <= MAX_PLAUSIBLE_LOAD_KW, values, np.nan)
    entries["timestamp_us"] = np.rint(np.maximum(seconds, 0) * MICROSECONDS_PER_SECOND)
    return entries


def select_plausible_runs(runs: Iterable[Readings]) -> Iterator[Readings]:
    """Omit the loads beyond MAX_PLAUSIBLE_LOAD_KW, which releases up to 0.3.0 logged."""
    for run in runs:
        if (is_plausible := np.abs(run["load_kw"]) <= MAX_PLAUSIBLE_LOAD_KW).any():
            yield run if is_plausible.all() else run.compress(is_plausible)


def sum_steps(runs: Iterable[Readings], step_seconds: int, step_limit: int) -> StepTotals | None:
    """Sum the result of read_backward, until over `step_limit` steps are complete.

    Each step is summed in time order, so the result depends neither on the order of arrival nor on
    the chunk boundaries. Memory does not grow with the number of readings.
    """
    step_us = step_seconds * MICROSECONDS_PER_SECOND
    parts: list[StepTotals] = []
    unsummed: list[Readings] = []
    step_count = reading_count = 0
    batch_size = step_limit + 1
    for run in runs:
        unsummed.append(run)
        if (reading_count := reading_count + len(run)) <= batch_size:
            continue
        readings = join_readings(unsummed[::-1])
        timestamps = readings["timestamp_us"]
        # The next run can hold more readings of the first step.
        reading_count = int(timestamps.searchsorted((timestamps[0] // step_us + 1) * step_us))
        unsummed, batch_size = [readings[:reading_count]], max(batch_size, 2 * reading_count)
        if reading_count < len(readings):
            parts.append(_sum_readings(readings[reading_count:], step_us))
            if (step_count := step_count + len(parts[-1].steps)) > step_limit:
                break
    else:
        if not unsummed:
            return None
        parts.append(_sum_readings(join_readings(unsummed[::-1]), step_us))
    steps, sums, counts, *_ = zip(*reversed(parts), strict=True)
    join = np.concatenate
    return parts[0]._replace(steps=join(steps), sums=join(sums), counts=join(counts))


def measure_boundary_interval(runs: Iterable[Readings], step_seconds: int) -> int | None:
    """Return Window.interval_us for the result of read_backward."""
    step_us, first_us = step_seconds * MICROSECONDS_PER_SECOND, None
    for run in runs:
        timestamps = run["timestamp_us"]
        first_us = int(timestamps[-1]) if first_us is None else first_us
        boundary_us = first_us // step_us * step_us
        if (index := timestamps.searchsorted(boundary_us)) < len(timestamps):
            first_us = int(timestamps[index])
        if index:
            previous_us = int(timestamps[index - 1])
            return first_us - previous_us if previous_us >= boundary_us - step_us else None
    return None


def _sum_readings(readings: Readings, step_us: int) -> StepTotals:
    steps, loads = readings["timestamp_us"] // step_us, readings["load_kw"]
    is_first = np.ones(len(steps), np.bool_)
    np.not_equal(steps[1:], steps[:-1], out=is_first[1:])
    groups, steps = is_first.cumsum() - 1, steps[is_first]
    has_final_limit = False
    if (is_limit := find_register_limits(loads)).any():
        has_final_limit = bool(groups[is_limit][-1] == groups[-1])
        is_averaged = find_averaged_readings(groups, loads, is_limit)
        groups, loads = groups[is_averaged], loads[is_averaged]
    # Unlike np.add.reduceat, np.bincount adds strictly in order, as Window.append_reading does.
    sums = np.asarray(np.bincount(groups, loads), np.float64)
    counts = np.bincount(groups)
    return StepTotals(steps, sums, counts, int(readings["timestamp_us"][-1]), has_final_limit)
