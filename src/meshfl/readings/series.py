"""Load series on a regular grid. A step number is Unix time // step_seconds."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

DAY_SECONDS = 86_400
DEFAULT_STEP_SECONDS = 900
# Whole minutes that divide a day, so that daily lags fall on the grid.
STEP_CHOICES_SECONDS = tuple(
    step for step in range(DEFAULT_STEP_SECONDS, DAY_SECONDS + 1, 60) if DAY_SECONDS % step == 0
)
# Timestamps lie in the years 1970 to 2099, which bounds the length of a dense series.
MAX_TIMESTAMP = 4_102_444_800
MAX_LOAD_KW = float(np.finfo(np.float32).max)


@dataclass(frozen=True)
class SeriesBatch:
    """Series of several devices over one time range."""

    # Indexed by [device, step], in kW; NaN is a gap.
    values: NDArray[np.float32]
    # Step number of column 0.
    first_step: int
    step_seconds: int
    time_zone: str


class Series(NamedTuple):
    """One device's load in kW at consecutive steps; NaN is a gap."""

    first_step: int
    values: NDArray[np.float32]

    @property
    def end_step(self) -> int:
        return self.first_step + len(self.values)

    def count_readings(self) -> int:
        return len(self.values) - int(np.count_nonzero(np.isnan(self.values)))

    def clip_range(self, first_step: int, end_step: int) -> "Series":
        """Return a view of the part inside [first_step, end_step)."""
        start = max(first_step - self.first_step, 0)
        stop = max(end_step - self.first_step, 0)
        return Series(self.first_step + start, self.values[start:stop])

    def copy_range(self, first_step: int, end_step: int) -> "Series":
        """Return a copy that covers exactly [first_step, end_step), padded with gaps."""
        values = np.full(end_step - first_step, np.nan, np.float32)
        part = self.clip_range(first_step, end_step)
        values[part.first_step - first_step : part.end_step - first_step] = part.values
        return Series(first_step, values)


EMPTY_SERIES = Series(0, np.empty(0, np.float32))


class StepAverager:
    """Averages one device's readings per step, in any order and any number of chunks."""

    def __init__(self, step_seconds: int) -> None:
        self.step_seconds = step_seconds
        self.means = EMPTY_SERIES
        self.counts: NDArray[np.unsignedinteger] = np.empty(0, np.uint8)

    def add_readings(self, timestamps: NDArray[np.int64], loads: NDArray[np.floating]) -> None:
        """Add readings at Unix seconds. A load that is not a finite float32 is a gap."""
        is_valid = np.abs(loads) <= MAX_LOAD_KW
        steps, loads = timestamps[is_valid] // self.step_seconds, loads[is_valid]
        if not len(steps):
            return
        first_step = int(steps.min())
        steps -= first_step
        counts, sums = np.bincount(steps), np.bincount(steps, loads)
        if len(self.counts):
            self._extend_range(first_step, first_step + len(counts))
        else:
            self.means = Series(first_step, np.zeros(len(counts), np.float32))
            self.counts = np.zeros(len(counts), np.uint8)
        start = first_step - self.means.first_step
        part = slice(start, start + len(counts))
        known_counts = self.counts[part].astype(np.int64)
        sums += np.where(known_counts, self.means.values[part], 0) * known_counts
        counts += known_counts
        with np.errstate(invalid="ignore"):
            self.means.values[part] = sums / counts
        # One byte per step suffices unless readings are much finer than the step.
        count_type = np.promote_types(self.counts.dtype, np.min_scalar_type(int(counts.max())))
        self.counts = self.counts.astype(count_type)
        self.counts[part] = counts

    def build_series(self) -> Series:
        """Return the means. A device with a coarser interval, up to an hour, fills its steps."""
        intervals = np.diff(np.flatnonzero(self.counts))
        stride = int(intervals.min()) if len(intervals) >= 24 else 1
        if stride == 1 or stride * self.step_seconds > 3600 or (intervals % stride).any():
            return self.means
        return Series(self.means.first_step, np.repeat(self.means.values[::stride], stride))

    def _extend_range(self, first_step: int, end_step: int) -> None:
        """Replace the means and counts by writable copies that include [first_step, end_step)."""
        old = self.means
        self.means = old.copy_range(min(first_step, old.first_step), max(end_step, old.end_step))
        padding = (old.first_step - self.means.first_step, self.means.end_step - old.end_step)
        self.counts = np.pad(self.counts, padding)


def measure_interval(timestamps: NDArray[np.int64]) -> int | None:
    """Return the usual number of seconds between one device's readings, despite gaps."""
    intervals = np.diff(np.sort(timestamps))
    intervals = intervals[intervals > 0]
    return int(np.sort(intervals)[len(intervals) // 4]) if len(intervals) else None


def choose_step(intervals: list[int | None]) -> int:
    """Return the forecast step for devices whose readings have these intervals in seconds."""
    known = sorted(interval for interval in intervals if interval)
    median = known[len(known) // 2] if known else DEFAULT_STEP_SECONDS
    return min(STEP_CHOICES_SECONDS, key=lambda step: abs(step - median))
