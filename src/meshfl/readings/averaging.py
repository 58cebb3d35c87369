"""Averages the rows of a reading file per step, in any order and any number of chunks."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.outliers import describe_outliers, find_outliers, is_plausible_run
from meshfl.readings.series import EMPTY_SERIES, MAX_LOAD_KW, Series

# Steps are dense only within a block, so that a row with an outlying date costs no memory for the
# decades in between. A block spans 341 days of 15-minute steps.
BLOCK_STEPS = 1 << 15
# A device counts as reporting at a coarser interval only after this many readings.
_MIN_COARSE_READINGS = 25
_MAX_COARSE_INTERVAL_SECONDS = 3600

# First step, float32 means, and unsigned counts of any one width.
EncodedBlock = tuple[int, bytes, bytes]


class Cadence(NamedTuple):
    """Describes the end of a file whose readings are finer than the step."""

    readings_per_step: int
    # The share of them that the last step has.
    last_fraction: float


class History(NamedTuple):
    series: Series
    # Describes the readings that were set aside for their dates, if any.
    outliers: str | None = None
    cadence: Cadence | None = None


class _Block(NamedTuple):
    means: Series
    counts: NDArray[np.unsignedinteger]


class StepAverager:
    """Holds one device's means and counts."""

    def __init__(self, step_seconds: int) -> None:
        self.step_seconds = step_seconds
        self._blocks: dict[int, _Block] = {}

    def add_readings(self, timestamps: NDArray[np.int64], loads: NDArray[np.floating]) -> None:
        """Add readings at Unix seconds. A load that is not a finite float32 is a gap."""
        if not (is_valid := np.abs(loads) <= MAX_LOAD_KW).all():
            timestamps, loads = timestamps[is_valid], loads[is_valid]
        steps = timestamps // self.step_seconds
        while len(steps):
            first_step = int(steps.min())
            stop_step = (first_step // BLOCK_STEPS + 1) * BLOCK_STEPS
            if steps.max() < stop_step:
                self._add_block(_build_block(first_step, steps, loads))
                return
            is_inside = steps < stop_step
            self._add_block(_build_block(first_step, steps[is_inside], loads[is_inside]))
            steps, loads = steps[~is_inside], loads[~is_inside]

    def count_readings(self) -> int:
        return sum(int(block.counts.sum()) for block in self._blocks.values())

    def encode_blocks(self) -> list[EncodedBlock]:
        return [
            (means.first_step, means.values.tobytes(), counts.tobytes())
            for means, counts in self._blocks.values()
        ]

    def add_encoded_blocks(self, blocks: list[EncodedBlock]) -> None:
        for first_step, encoded_means, encoded_counts in blocks:
            means = np.frombuffer(encoded_means, np.float32)
            counts = np.frombuffer(encoded_counts, f"u{len(encoded_counts) // len(means)}")
            self._add_block(_Block(Series(first_step, means), counts))

    def build_history(self) -> History:
        """Return the means. A device with a coarser interval, up to an hour, fills its steps."""
        if not (blocks := [self._blocks[key] for key in sorted(self._blocks)]):
            return History(EMPTY_SERIES)
        series = blocks[0].means
        bounds = series.first_step * self.step_seconds, (series.end_step - 1) * self.step_seconds
        is_dense = np.count_nonzero(blocks[0].counts) > (len(series.values) + 1) // 2
        if len(blocks) == 1 and is_dense and is_plausible_run(*bounds):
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
        return History(
            self._fill_coarse_intervals(series, steps),
            outliers,
            self._measure_cadence(series.end_step),
        )

    def _measure_cadence(self, end_step: int) -> Cadence | None:
        if (usual_count := self._get_count(end_step - 2)) < 2:
            return None
        # Jitter gives a single step one reading too many.
        if (usual_count := min(usual_count, self._get_count(end_step - 3))) < 2:
            return None
        return Cadence(usual_count, min(self._get_count(end_step - 1) / usual_count, 1))

    def _get_count(self, step: int) -> int:
        block = self._blocks.get(step // BLOCK_STEPS)
        if block is None or not block.means.first_step <= step < block.means.end_step:
            return 0
        return int(block.counts[step - block.means.first_step])

    def _fill_coarse_intervals(self, series: Series, steps: NDArray[np.int64]) -> Series:
        if not _MIN_COARSE_READINGS <= len(steps) <= (len(series.values) + 1) // 2:
            return series
        intervals = np.diff(steps)
        stride = int(intervals.min())
        if stride * self.step_seconds > _MAX_COARSE_INTERVAL_SECONDS or (intervals % stride).any():
            return series
        return Series(series.first_step, np.repeat(series.values[::stride], stride))

    def _add_block(self, block: _Block) -> None:
        key = block.means.first_step // BLOCK_STEPS
        self._blocks[key] = (
            _merge_blocks(self._blocks[key], block) if key in self._blocks else block
        )


def _build_block(first_step: int, steps: NDArray[np.int64], loads: NDArray[np.floating]) -> _Block:
    offsets = steps - first_step
    if not (offsets[1:] > offsets[:-1]).all():
        return _divide_sums(first_step, np.bincount(offsets, loads), np.bincount(offsets))
    means = np.full(offsets[-1] + 1, np.nan, np.float32)
    means[offsets] = loads
    return _Block(Series(first_step, means), (~np.isnan(means)).view(np.uint8))


def _merge_blocks(old: _Block, new: _Block) -> _Block:
    """Only the steps of `new` are computed again."""
    first_step = min(old.means.first_step, new.means.first_step)
    means = old.means.copy_range(first_step, max(old.means.end_step, new.means.end_step))
    counts = np.zeros(len(means.values), old.counts.dtype)
    counts[old.means.first_step - first_step : old.means.end_step - first_step] = old.counts
    part = slice(new.means.first_step - first_step, new.means.end_step - first_step)
    if counts[part].any():
        old_counts, new_counts = counts[part].astype(np.int64), new.counts.astype(np.int64)
        sums = np.where(old_counts, means.values[part], 0) * old_counts
        sums += np.where(new_counts, new.means.values, 0) * new_counts
        new = _divide_sums(new.means.first_step, sums, old_counts + new_counts)
    counts = counts.astype(np.promote_types(counts.dtype, new.counts.dtype), copy=False)
    means.values[part], counts[part] = new.means.values, new.counts
    return _Block(means, counts)


def _divide_sums(first_step: int, sums: NDArray[np.number], counts: NDArray[np.int64]) -> _Block:
    with np.errstate(invalid="ignore"):
        means = (sums / counts).astype(np.float32)
    # One byte per step suffices unless readings are much finer than the step.
    return _Block(Series(first_step, means), counts.astype(np.min_scalar_type(int(counts.max()))))
