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
# A reading of a larger magnitude is a sensor fault, and counts as a gap.
MAX_PLAUSIBLE_LOAD_KW = 1e8


@dataclass(frozen=True)
class SeriesBatch:
    """Series of several devices over one time range."""

    # Indexed by [device, step], in kW; NaN is a gap.
    values: NDArray[np.float32]
    # Step number of column 0.
    first_step: int
    step_seconds: int
    time_zone: str
    # As in FleetSettings.
    holidays: str = ""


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
