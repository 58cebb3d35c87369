"""Readings around an origin, by local clock time: columns a day apart have the same time of day."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, Scalar, stack_shifts
from meshfl.learning.calendar import build_calendar, count_slots
from meshfl.learning.window import WINDOW_STEPS
from meshfl.readings.series import DAY_SECONDS, SeriesBatch
from meshfl.readings.time_zones import get_offset_seconds, load_zone

Indexes = NDArray[np.intp]

# The days before the origin's own day. Coarse steps get more, as far as WINDOW_STEPS allows.
MIN_HISTORY_DAYS, MAX_HISTORY_DAYS = 28, 56
# The longest horizon is two days, and its last step needs the type of the next day.
FUTURE_DAYS = 3


class Windows(NamedTuple):
    """Each [row, column] array has count_history_columns() up to the origin, then FUTURE_DAYS."""

    # In kW; NaN is a gap.
    loads: Floats
    # As in Calendar.
    weekdays: NDArray[np.int8]
    is_rest_day: NDArray[np.bool_]
    is_holiday: NDArray[np.bool_]
    # [row]: the origin's step number by the local clock, whose day 0 is 1970-01-01.
    local_origins: Indexes
    # [row, horizon]: the columns from the origin to each lead. They jump at a clock change.
    lead_offsets: Indexes
    day_steps: int

    @property
    def origin_column(self) -> int:
        return count_history_columns(self.day_steps) - 1


def count_history_columns(day_steps: int) -> int:
    day_count = min(max(WINDOW_STEPS // day_steps, MIN_HISTORY_DAYS), MAX_HISTORY_DAYS)
    return (day_count + 1) * day_steps


def cut_windows(batch: SeriesBatch, rows: Indexes, origins: Indexes, horizon: int) -> Windows:
    """Return one window for each pair of a row and an origin column of `batch`."""
    day_steps, step_count = count_slots(batch.step_seconds), batch.values.shape[1]
    history_count, future_count = count_history_columns(day_steps), FUTURE_DAYS * day_steps
    # The calendar covers every window, also across a clock change.
    margin = history_count + day_steps
    calendar = build_calendar(
        batch.first_step - margin,
        margin + step_count + future_count + day_steps,
        batch.step_seconds,
        batch.time_zone,
        batch.holidays,
    )
    cells = calendar.cells[margin:]
    grid = np.full((len(batch.values), calendar.day_count * day_steps), np.nan, np.float32)
    if isinstance(calendar.cell_index, slice):
        grid[:, cells[0] : cells[0] + step_count] = batch.values
    else:
        # A time that occurs twice gets its newest reading.
        indexes = np.isfinite(batch.values).nonzero()
        grid[indexes[0], cells[indexes[1]]] = batch.values[indexes]
    starts, column_count = cells[origins] + 1 - history_count, history_count + future_count

    def expand_days(values: NDArray[Scalar]) -> NDArray[Scalar]:
        return stack_shifts(values.repeat(day_steps), column_count).T[starts]

    is_holiday = np.zeros(calendar.day_count, np.bool_)
    is_holiday[calendar.holidays] = True
    offsets = cells[origins[:, None] + np.arange(1, horizon + 1)] - cells[origins, None]
    seconds = batch.first_step * batch.step_seconds
    seconds += get_offset_seconds(load_zone(batch.time_zone), seconds)
    first_local_step = seconds * day_steps // DAY_SECONDS
    return Windows(
        loads=stack_shifts(grid, column_count).mT[rows, starts],
        weekdays=expand_days(calendar.weekdays.astype(np.int8)),
        is_rest_day=expand_days(calendar.day_types > 0),
        is_holiday=expand_days(is_holiday),
        local_origins=cells[origins] - cells[0] + first_local_step,
        lead_offsets=offsets.clip(1, future_count - 1),
        day_steps=day_steps,
    )
