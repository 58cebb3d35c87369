"""Averages the rows of a reading file per step, in any order and any number of chunks.

As with posts, the last row of a timestamp counts, and one without a load withdraws earlier ones.
Across chunks, that needs duplicate_rows.py.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.log import READING_TYPE, sort_readings
from meshfl.readings.outliers import describe_outliers, find_outliers, is_plausible_run
from meshfl.readings.posted import MICROSECONDS_PER_SECOND
from meshfl.readings.register_limits import (
    find_averaged_readings,
    find_distant_limits,
    find_register_limits,
)
from meshfl.readings.series import EMPTY_SERIES, MAX_PLAUSIBLE_LOAD_KW, Series

# Steps are dense only within a block, so that a row with an outlying date costs no memory for the
# decades in between. A block spans 341 days of 15-minute steps.
BLOCK_STEPS = 1 << 15
_NO_STEPS = np.empty(0, np.int64)

# First step, float32 means, unsigned counts of any one width, and the final timestamps.
EncodedBlock = tuple[int, bytes, bytes, list[int]]
# Unix microseconds and loads.
Rows = tuple[NDArray[np.int64], NDArray[np.float32]]
# The mean and the number of readings of each step.
_Means = tuple[Series, NDArray[np.unsignedinteger]]


class Cadence(NamedTuple):
    """Describes the end of a file whose readings are finer than the step."""

    newest_timestamp: int
    # The time between the last reading of the previous step and the first of the last step.
    interval_seconds: int


class History(NamedTuple):
    series: Series
    # Describes the readings that were set aside for their dates, and the damaged lines, if any.
    outliers: str | None = None
    cadence: Cadence | None = None


class _Block(NamedTuple):
    means: Series
    counts: NDArray[np.unsignedinteger]
    # The result of _select_final_timestamps for the block's readings.
    final_timestamps: list[int]


class StepAverager:
    """Holds one device's means and counts."""

    def __init__(self, step_seconds: int) -> None:
        self.step_seconds = step_seconds
        self.step_us = step_seconds * MICROSECONDS_PER_SECOND
        # The ascending steps whose means may count one timestamp of several chunks.
        self.revisited_steps = _NO_STEPS
        self._blocks: dict[int, _Block] = {}
        # The previous chunk's newest row. Its step has no newer one, or else is revisited.
        self.previous_us = -1

    def add_readings(self, timestamps_us: NDArray[np.int64], loads: NDArray[np.floating]) -> None:
        """Add the file's next chunk of rows."""
        if not len(loads):
            return
        timestamps_us, loads = select_last_rows(timestamps_us, loads)
        if self._blocks:
            self._record_revisited_steps(timestamps_us)
        self.previous_us = timestamps_us.item(-1)
        if (is_gap := np.isnan(loads)).any():
            timestamps_us, loads = timestamps_us[~is_gap], loads[~is_gap]
        timestamps = timestamps_us // MICROSECONDS_PER_SECOND
        steps = timestamps // self.step_seconds
        while len(steps):
            first_step = steps.item(0)
            stop = steps.searchsorted((first_step // BLOCK_STEPS + 1) * BLOCK_STEPS)
            means, counts = _average_steps(first_step, steps[:stop], loads[:stop])
            self._add_block(_Block(means, counts, self._select_final_timestamps(timestamps[:stop])))
            steps, timestamps, loads = steps[stop:], timestamps[stop:], loads[stop:]

    def get_end_step(self) -> int:
        return max((block.means.end_step for block in self._blocks.values()), default=0)

    def get_counts(self, steps: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the number of readings in each of the ascending `steps`."""
        counts = np.zeros(len(steps), np.int64)
        for block in self._blocks.values():
            rows = _find_block_steps(block, steps)
            counts[rows] = block.counts[steps[rows] - block.means.first_step]
        return counts

    def remove_steps(self, steps: NDArray[np.int64]) -> None:
        """Forget all readings of the ascending `steps`."""
        self.revisited_steps = np.setdiff1d(self.revisited_steps, steps, assume_unique=True)
        blocks = {key: self._clear_steps(block, steps) for key, block in self._blocks.items()}
        self._blocks = {key: block for key, block in blocks.items() if block}

    def count_readings(self) -> int:
        return sum(int(block.counts.sum()) for block in self._blocks.values())

    def encode_blocks(self) -> list[EncodedBlock]:
        return [
            (means.first_step, means.values.tobytes(), counts.tobytes(), final_timestamps)
            for means, counts, final_timestamps in self._blocks.values()
        ]

    def add_encoded_blocks(self, blocks: list[EncodedBlock]) -> None:
        for first_step, encoded_means, encoded_counts, final_timestamps in blocks:
            means = np.frombuffer(encoded_means, np.float32)
            counts = np.frombuffer(encoded_counts, f"u{len(encoded_counts) // len(means)}")
            self._add_block(_Block(Series(first_step, means), counts, final_timestamps))

    def build_history(self) -> History:
        if not (blocks := [self._blocks[key] for key in sorted(self._blocks)]):
            return History(EMPTY_SERIES)
        series = blocks[0].means
        bounds = series.first_step * self.step_seconds, (series.end_step - 1) * self.step_seconds
        if len(blocks) == 1 and is_plausible_run(*bounds):
            return History(series, cadence=self._measure_cadence(series.end_step))
        steps = np.concatenate([(b.counts > 0).nonzero()[0] + b.means.first_step for b in blocks])
        timestamps, outliers = steps * self.step_seconds, None
        if (is_outlier := find_outliers(timestamps)).any():
            counts = np.concatenate([block.counts[block.counts > 0] for block in blocks])
            outliers = describe_outliers(timestamps[is_outlier], int(counts[is_outlier].sum()))
            if not len(steps := steps[~is_outlier]):
                return History(EMPTY_SERIES, outliers)
        if outliers or len(blocks) > 1:
            means = np.concatenate([block.means.values[block.counts > 0] for block in blocks])
            series = Series(int(steps[0]), np.full(steps[-1] - steps[0] + 1, np.nan, np.float32))
            series.values[steps - steps[0]] = means[~is_outlier]
        return History(series, outliers, self._measure_cadence(series.end_step))

    def _record_revisited_steps(self, timestamps_us: NDArray[np.int64]) -> None:
        steps = timestamps_us // self.step_us
        is_continuation = steps == self.previous_us // self.step_us
        is_continuation &= timestamps_us > self.previous_us
        if (is_revisited := (self.get_counts(steps) > 0) & ~is_continuation).any():
            self.revisited_steps = np.union1d(self.revisited_steps, steps[is_revisited])

    def _clear_steps(self, block: _Block, steps: NDArray[np.int64]) -> _Block | None:
        """Return `block` without `steps`, from its first to its last remaining reading."""
        first_step = block.means.first_step
        means, counts = block.means.values.copy(), block.counts.copy()
        offsets = steps[_find_block_steps(block, steps)] - first_step
        means[offsets], counts[offsets] = np.nan, 0
        if not (remaining := counts.nonzero()[0].tolist()):
            return None
        part = slice(remaining[0], remaining[-1] + 1)
        timestamps = [t for t in block.final_timestamps if t // self.step_seconds not in steps]
        return _Block(Series(first_step + part.start, means[part]), counts[part], timestamps)

    def _measure_cadence(self, end_step: int) -> Cadence | None:
        timestamps = self._blocks[(end_step - 1) // BLOCK_STEPS].final_timestamps
        if len(timestamps) < 3 or timestamps[1] - timestamps[0] >= self.step_seconds:
            return None
        if timestamps[2] // self.step_seconds < end_step - 1:
            # The last step's timestamps were not kept, since a later step was withdrawn.
            return None
        return Cadence(timestamps[2], timestamps[1] - timestamps[0])

    def _select_final_timestamps(self, timestamps: NDArray[np.int64]) -> list[int]:
        """Return any last timestamp before the last step, and that step's first and last.

        `timestamps` must be ascending.
        """
        newest = timestamps.item(-1)
        start = int(timestamps.searchsorted(newest - newest % self.step_seconds))
        return [*timestamps[max(start - 1, 0) : start + 1].tolist(), newest]

    def _add_block(self, block: _Block) -> None:
        key = block.means.first_step // BLOCK_STEPS
        if old := self._blocks.get(key):
            timestamps = np.sort(old.final_timestamps + block.final_timestamps)
            block = _Block(*_merge_blocks(old, block), self._select_final_timestamps(timestamps))
        self._blocks[key] = block


class RowBuffer:
    """Gathers one device's rows by column, since NumPy is slow on the fields of packed records."""

    __slots__ = ("_loads", "_timestamps")

    def __init__(self) -> None:
        self._timestamps, self._loads = bytearray(), bytearray()

    def add_last_rows(self, timestamps_us: NDArray[np.int64], loads: NDArray[np.floating]) -> None:
        timestamps_us, loads = select_last_rows(timestamps_us, loads)
        self._timestamps += timestamps_us.tobytes()
        self._loads += loads.tobytes()

    def get_rows(self) -> Rows:
        return np.frombuffer(self._timestamps, np.int64), np.frombuffer(self._loads, np.float32)


def select_last_rows(timestamps_us: NDArray[np.int64], loads: NDArray[np.floating]) -> Rows:
    """Return the last row of each timestamp, in time order. An implausible load becomes NaN."""
    if (is_implausible := np.abs(loads) > MAX_PLAUSIBLE_LOAD_KW).any():
        loads = np.where(is_implausible, np.nan, loads)
    if (timestamps_us[1:] > timestamps_us[:-1]).all():
        return timestamps_us, loads.astype(np.float32, copy=False)
    readings = np.empty(len(loads), READING_TYPE)
    readings["timestamp_us"], readings["load_kw"] = timestamps_us, loads
    readings = sort_readings(readings)
    return readings["timestamp_us"], readings["load_kw"]


def _find_block_steps(block: _Block, steps: NDArray[np.int64]) -> slice:
    return slice(*steps.searchsorted((block.means.first_step, block.means.end_step)))


def _average_steps(
    first_step: int, steps: NDArray[np.int64], loads: NDArray[np.floating]
) -> _Means:
    offsets = steps - first_step
    if not (offsets[1:] > offsets[:-1]).all():
        if (is_limit := find_register_limits(loads)).any():
            is_averaged = find_averaged_readings(offsets, loads, is_limit)
            offsets, loads = offsets[is_averaged], loads[is_averaged]
        return _divide_sums(first_step, np.bincount(offsets, loads), np.bincount(offsets))
    means = np.full(offsets[-1] + 1, np.nan, np.float32)
    means[offsets] = loads
    return Series(first_step, means), (~np.isnan(means)).view(np.uint8)


def _merge_blocks(old: _Block, new: _Block) -> _Means:
    """Only the steps of `new` are computed again."""
    first_step = min(old.means.first_step, new.means.first_step)
    means = old.means.copy_range(first_step, max(old.means.end_step, new.means.end_step))
    counts = np.zeros(len(means.values), old.counts.dtype)
    counts[old.means.first_step - first_step : old.means.end_step - first_step] = old.counts
    part = slice(new.means.first_step - first_step, new.means.end_step - first_step)
    if counts[part].any():
        old_counts, new_counts = counts[part].astype(np.int64), new.counts.astype(np.int64)
        old_means, new_means = means.values[part], new.means.values
        is_old_omitted = find_distant_limits(old_means, new_means)
        is_new_omitted = find_distant_limits(new_means, old_means)
        old_counts[is_old_omitted & ~find_register_limits(new_means)] = 0
        new_counts[is_new_omitted & ~find_register_limits(old_means)] = 0
        sums = np.where(old_counts, means.values[part], 0) * old_counts
        sums += np.where(new_counts, new.means.values, 0) * new_counts
        new = _Block(*_divide_sums(new.means.first_step, sums, old_counts + new_counts), [])
    counts = counts.astype(np.promote_types(counts.dtype, new.counts.dtype), copy=False)
    means.values[part], counts[part] = new.means.values, new.counts
    return means, counts


def _divide_sums(first_step: int, sums: NDArray[np.number], counts: NDArray[np.int64]) -> _Means:
    with np.errstate(invalid="ignore"):
        means = (sums / counts).astype(np.float32)
    # One byte per step suffices unless readings are much finer than the step.
    return Series(first_step, means), counts.astype(np.min_scalar_type(int(counts.max())))
