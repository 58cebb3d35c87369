"""Positions of forecast steps in the local day and week."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.public_holidays import classify_days
from meshfl.protocol.caches import CacheGroup
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.time_zones import get_offset_seconds, load_zone

# Weekday of 1970-01-01, with Monday as 0.
_EPOCH_WEEKDAY = 3
_SATURDAY = 5
# Working days and weekend days.
DAY_TYPE_COUNT = 2
# A calendar takes 0.25 MB with the layouts and kernels derived from it. A node needs one for each
# step at which some of its devices' readings end, and one for the fits in progress.
CACHED_CALENDAR_COUNT = 12

_CALENDAR_CACHES = CacheGroup()
# Caches a calendar, or what is derived from one.
cache_by_calendar = _CALENDAR_CACHES.cache_results(CACHED_CALENDAR_COUNT)
clear_calendar_caches = _CALENDAR_CACHES.clear


@dataclass(frozen=True, eq=False)
class Calendar:
    """Maps consecutive steps to the cells of a [day, slot] grid in local time."""

    first_step: int
    slot_count: int
    day_count: int
    first_weekday: int
    # day * slot_count + slot of each step. A clock change repeats or skips cells.
    cells: NDArray[np.int64]
    # `cells`, as a slice if they are consecutive.
    cell_index: slice | NDArray[np.int64]
    # Indexes of the grid's days that are public holidays.
    holidays: list[int]
    # Weekday of each day of the grid, with Monday as 0. A public holiday is the weekend's last day.
    weekdays: NDArray[np.int64]
    # 0 for each working day of the grid, and 1 for each other day.
    day_types: NDArray[np.intp]

    @property
    def harmonics(self) -> NDArray[np.float32]:
        """Cosine and sine of the time of day with periods of 24 and of 12 hours, [4, step].

        Keeping them would triple the size of each cached calendar, and few callers need them.
        """
        angles = (self.cells % self.slot_count * (2 * np.pi / self.slot_count)).astype(np.float32)
        return np.array([f(k * angles) for k in (1, 2) for f in (np.cos, np.sin)], np.float32)

    @cached_property
    def step_day_types(self) -> NDArray[np.int8]:
        return self.day_types.astype(np.int8)[self.cells // self.slot_count]

    def fold_series(self, series: NDArray[np.float32], padding: float = 0) -> NDArray[np.float32]:
        """Convert [device, step] to [device, day, slot]. Cells without a step are `padding`."""
        device_count, step_count = series.shape
        grid = np.full((device_count, self.day_count * self.slot_count), padding, np.float32)
        if isinstance(self.cell_index, slice):
            grid[:, self.cell_index][:, :step_count] = series
        else:
            grid[:, self.cells[:step_count]] = series
        return grid.reshape(device_count, self.day_count, self.slot_count)

    def unfold_grid(self, grid: NDArray[np.float32]) -> NDArray[np.float32]:
        """Convert [..., day, slot] to [..., step]."""
        return grid.reshape(*grid.shape[:-2], -1)[..., self.cell_index]


def count_slots(step_seconds: int) -> int:
    """Return the number of steps in a day, rounded up."""
    return -(-DAY_SECONDS // step_seconds)


@cache_by_calendar
def build_calendar(
    first_step: int, step_count: int, step_seconds: int, time_zone: str, holidays: str = ""
) -> Calendar:
    seconds = (first_step + np.arange(step_count, dtype=np.int64)) * step_seconds
    slot_count = count_slots(step_seconds)
    cells = (seconds + _compute_utc_offsets(seconds, time_zone)) * slot_count // DAY_SECONDS
    first_day = int(cells.min()) // slot_count
    cells -= first_day * slot_count
    is_consecutive = bool((np.diff(cells) == 1).all())
    # The grid includes the cell after the last step.
    day_count = (int(cells.max()) + 1) // slot_count + 1
    weekdays = (first_day + _EPOCH_WEEKDAY + np.arange(day_count)) % 7
    regional = classify_days(holidays, first_day, day_count) if holidays else None
    return Calendar(
        first_step=first_step,
        slot_count=slot_count,
        day_count=day_count,
        first_weekday=int(weekdays[0]),
        cells=cells,
        cell_index=slice(int(cells[0]), int(cells[-1]) + 1) if is_consecutive else cells,
        holidays=regional.holidays if regional else [],
        weekdays=np.array(regional.weekdays) if regional else weekdays,
        day_types=np.array(regional.is_rest_day if regional else weekdays >= _SATURDAY, np.intp),
    )


def _compute_utc_offsets(seconds: NDArray[np.int64], time_zone: str) -> NDArray[np.int64]:
    """Bisect `seconds`, assuming that the offset never changes and reverts within a week."""
    zone = load_zone(time_zone)
    first, last = int(seconds[0]), int(seconds[-1])
    offset = get_offset_seconds(zone, first)
    if last - first <= 7 * DAY_SECONDS and offset == get_offset_seconds(zone, last):
        return np.full(len(seconds), offset)
    halves = seconds[: len(seconds) // 2], seconds[len(seconds) // 2 :]
    return np.concatenate([_compute_utc_offsets(half, time_zone) for half in halves])
