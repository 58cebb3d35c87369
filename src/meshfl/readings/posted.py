"""Validates posted readings, and sums the logged ones per step."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from meshfl.errors import InputError
from meshfl.readings.log import ENTRY_TYPE, Entries, ReadingLog, Readings, join_readings
from meshfl.readings.series import MAX_LOAD_KW, MAX_TIMESTAMP

MICROSECONDS_PER_SECOND = 1_000_000
MAX_TIMESTAMP_US = MAX_TIMESTAMP * MICROSECONDS_PER_SECOND


class StepTotals(NamedTuple):
    """The ascending steps that have posted readings. A withdrawn load is not counted."""

    steps: NDArray[np.int64]
    sums: NDArray[np.float64]
    counts: NDArray[np.int64]
    newest_us: int

    def compute_means(self) -> NDArray[np.float32]:
        return (self.sums / np.where(self.counts, self.counts, np.nan)).astype(np.float32)


def build_entries(devices: ArrayLike, timestamps: ArrayLike, loads: ArrayLike) -> Entries:
    """Return log entries for loads at Unix seconds. `devices` is one index, or one per load."""
    seconds, values = np.asarray(timestamps, np.float64), np.asarray(loads, np.float64)
    if seconds.ndim != 1 or seconds.shape != values.shape:
        raise InputError(f"got {seconds.size} timestamps for {values.size} loads")
    if not (is_valid := (seconds >= 0) & (seconds < MAX_TIMESTAMP)).all():
        raise InputError(f"timestamp at index {is_valid.argmin()} is not in the years 1970 to 2099")
    if (is_invalid := np.abs(values) > MAX_LOAD_KW).any():
        raise InputError(
            f"load_kw at index {is_invalid.argmax()} must be finite, "
            f"with a magnitude below {MAX_LOAD_KW:.1e}"
        )
    entries = np.empty(len(seconds), ENTRY_TYPE)
    entries["device"], entries["load_kw"] = devices, values
    entries["timestamp_us"] = np.rint(seconds * MICROSECONDS_PER_SECOND)
    return entries


def remove_gaps(entries: Entries, log: ReadingLog) -> Entries:
    """Drop the NaN loads that withdraw nothing, so that they do not move a window."""
    is_kept = ~np.isnan(entries["load_kw"])
    if is_kept.all():
        return entries
    gap_indexes: dict[int, list[int]] = {}
    loaded_keys = set()
    for index, key in enumerate(entries[["device", "timestamp_us"]].tolist()):
        if is_kept[index] or key in loaded_keys:
            loaded_keys.add(key)
            is_kept[index] = True
        else:
            gap_indexes.setdefault(key[0], []).append(index)
    for device, indexes in gap_indexes.items():
        timestamps = entries["timestamp_us"][indexes]
        for readings in log.read_backward(device, int(timestamps.min()), int(timestamps.max()) + 1):
            is_kept[indexes] |= np.isin(timestamps, readings["timestamp_us"])
    return entries.compress(is_kept)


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
    steps, sums, counts, _ = zip(*reversed(parts), strict=True)
    join = np.concatenate
    return StepTotals(join(steps), join(sums), join(counts), parts[0].newest_us)


def _sum_readings(readings: Readings, step_us: int) -> StepTotals:
    steps, loads = readings["timestamp_us"] // step_us, readings["load_kw"]
    is_first = np.ones(len(steps), np.bool_)
    np.not_equal(steps[1:], steps[:-1], out=is_first[1:])
    groups, steps, has_load = is_first.cumsum() - 1, steps[is_first], ~np.isnan(loads)
    if not has_load.all():
        groups, loads = groups[has_load], loads[has_load]
    # Unlike np.add.reduceat, np.bincount adds strictly in order, as Window.append_reading does.
    sums = np.asarray(np.bincount(groups, loads, len(steps)), np.float64)
    counts = np.bincount(groups, minlength=len(steps))
    return StepTotals(steps, sums, counts, int(readings["timestamp_us"][-1]))
