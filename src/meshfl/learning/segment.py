"""The run of consecutive steps on which each device of a window trains in one round.

A large cluster needs few origins from each member. Its members divide their windows into parts
and use one part a round, starting from a secret one (journal/training-kernel.md).
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, stack_shifts
from meshfl.learning.autoregression import ORDER
from meshfl.learning.calendar import Calendar, cache_by_calendar
from meshfl.learning.window import (
    SECRET_WEIGHT_RANGE,
    LoadSeries,
    LoadWindow,
    draw_private_noise,
    find_gaps,
    find_validation_origins,
)

# A cluster gets at least as many origins as this many whole windows have.
MIN_MEMBERS_PER_PART = 128
# Parts of 256 steps save a fifth more time, but add up to 2% of error in the first round.
MIN_PART_STEPS = 512

Indexes = NDArray[np.intp]


@dataclass(frozen=True, slots=True, eq=False)
class Layout:
    """The parts of a window, along the first axis of each array.

    Parts overlap by the lags and leads of an origin, and every origin belongs to one of them.
    """

    calendar: Calendar
    step_count: int
    starts: Indexes
    # The days of the calendar's grid that a part's steps and `horizon` more touch.
    days: Indexes
    # The cell of each of those steps in a grid of only those days.
    cells: Indexes
    harmonics: Floats
    # 1 at the part's own origins that are not for validation.
    training_origins: Floats


@dataclass(frozen=True, slots=True, eq=False)
class Segment:
    window: LoadWindow
    layout: Layout
    # The part of each device. If there is one part, a slice, so that selections broadcast.
    parts: Indexes | slice
    series: LoadSeries

    def unfold_grid(self, grid: Floats) -> Floats:
        """Convert [device, term, cell of the part] to [device, term, step]."""
        cell_index, cells = self.layout.calendar.cell_index, self.layout.cells
        if not isinstance(cell_index, slice):
            return np.take_along_axis(grid, cells[self.parts, None], axis=2)
        if isinstance(self.parts, slice):
            return grid[:, :, cells[0, 0] : cells[0, -1] + 1]
        return _copy_ranges(grid, cells[self.parts, 0], cells.shape[1])


def select_whole_window(window: LoadWindow) -> Segment:
    return Segment(window, _build_layout(window.calendar, window.horizon, 1), slice(1), window)


def select_tail(window: LoadWindow, origin_count: int) -> Segment:
    """Return the last `origin_count` steps of `window`, preceded by a day and the lags."""
    step_count = origin_count + max(window.calendar.slot_count, ORDER)
    if step_count >= window.loads.shape[1]:
        return select_whole_window(window)
    layout = _build_tail_layout(window.calendar, window.horizon, step_count)
    return Segment(window, layout, slice(1), _copy_series(window, layout, slice(1)))


def draw_segment(
    window: LoadWindow, round_number: int, member_count: int
) -> tuple[Segment, Floats]:
    """Return the segment for a cluster of `member_count`, and secret weights for its steps."""
    min_steps = max(MIN_PART_STEPS, 8 * window.horizon)
    part_count = min(member_count // MIN_MEMBERS_PER_PART, window.loads.shape[1] // min_steps)
    if part_count < 2:
        return select_whole_window(window), window.draw_secret_weights()
    layout = _build_layout(window.calendar, window.horizon, part_count)
    noise = draw_private_noise(window.loads, layout.step_count + 1)
    # A device cycles through the parts that have at least half the readings of its fullest.
    reading_counts = np.add.reduceat(window.observed, layout.starts, axis=1)
    ranks = (2 * reading_counts >= reading_counts.max(axis=1, keepdims=True)).cumsum(axis=1)
    offsets = np.rint((noise[:, :1] + 1) * 127.5).astype(np.intp)
    parts = (ranks > (offsets + round_number) % ranks[:, -1:]).argmax(axis=1)
    series = _copy_series(window, layout, parts)
    return Segment(window, layout, parts, series), 1 + SECRET_WEIGHT_RANGE * noise[:, 1:]


def _copy_series(window: LoadWindow, layout: Layout, parts: Indexes | slice) -> LoadSeries:
    loads, typical_loads, observed = (
        _copy_ranges(series, layout.starts[parts], layout.step_count)
        for series in (window.loads, window.typical_loads, window.observed)
    )
    return LoadSeries(loads, typical_loads, observed, window.horizon, *find_gaps(observed == 0))


def _copy_ranges(series: Floats, starts: Indexes, length: int) -> Floats:
    """Return series[device, ..., start : start + length] for each device's start."""
    ranges = stack_shifts(series, series.shape[-1] - length + 1)
    return ranges[np.arange(len(series)), ..., starts, :]


@cache_by_calendar
def _build_layout(calendar: Calendar, horizon: int, part_count: int) -> Layout:
    window_steps = len(calendar.cells) - horizon
    bounds = np.arange(part_count + 1) * window_steps // part_count
    step_count = min(-(-window_steps // part_count) + ORDER + horizon, window_steps)
    starts = (bounds[:-1] - ORDER).clip(0, window_steps - step_count)
    return _locate_parts(calendar, horizon, starts, step_count, bounds)


@cache_by_calendar
def _build_tail_layout(calendar: Calendar, horizon: int, step_count: int) -> Layout:
    bounds = len(calendar.cells) - horizon - np.array([step_count, 0])
    return _locate_parts(calendar, horizon, bounds[:1], step_count, bounds)


def _locate_parts(
    calendar: Calendar, horizon: int, starts: Indexes, step_count: int, bounds: Indexes
) -> Layout:
    """Part i has `step_count` steps from starts[i], and the origins in bounds[i : i + 2]."""
    steps = starts[:, None] + np.arange(step_count + horizon)
    days = calendar.cells[steps] // calendar.slot_count
    day_count = np.ptp(days, axis=1).max() + 1
    first_days = np.minimum(days.min(axis=1, keepdims=True), calendar.day_count - day_count)
    origins = steps[:, :step_count]
    is_own = (origins >= bounds[:-1, None]) & (origins < bounds[1:, None])
    is_training = is_own & ~find_validation_origins(calendar.first_step + origins)
    return Layout(
        calendar=calendar,
        step_count=step_count,
        starts=starts,
        days=first_days + np.arange(day_count),
        cells=calendar.cells[steps] - first_days * calendar.slot_count,
        harmonics=calendar.harmonics[:, origins].swapaxes(0, 1).copy(),
        training_origins=is_training.astype(np.float32),
    )
