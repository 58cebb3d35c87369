"""Rules of training that hold for every model: windows, minimum history and validation loss."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import round_readings
from meshfl.learning.placeholders import find_dropouts, find_suspect_rows, remove_placeholders
from meshfl.learning.segment import MIN_MEMBERS_PER_PART
from meshfl.learning.window import (
    WINDOW_STEPS,
    LoadWindow,
    build_batch_calendar,
    build_window,
    slice_batch,
)
from meshfl.readings.series import SeriesBatch

# Two days with a quarter of the readings missing.
MIN_HISTORY_DAYS = 1.5
# Faults stay if fewer days would remain, since the device could not join its cluster then.
_MIN_SCREENED_DAYS = 2
# The lower bound keeps ratios of losses meaningful for constant loads.
MIN_VALIDATION_LOSS = 0.002
MAX_VALIDATION_LOSS = 4.0
# Readings per window, over all its devices. Larger windows fall out of the processor's cache.
_WINDOW_READING_COUNT = 16 * WINDOW_STEPS


def remove_batch_placeholders(batch: SeriesBatch, horizon: int) -> None:
    """Replace ended faults with NaN, in place."""
    is_dropout, high_rows = find_dropouts(batch.values), find_suspect_rows(batch.values)
    for row in np.union1d(high_rows, np.flatnonzero(is_dropout.any(axis=1))):
        calendar, values = build_batch_calendar(batch, horizon), batch.values[row]
        is_working_day = calendar.step_day_types[: len(values)] == 0
        # A cluster must learn a weekend shutdown, unless the load runs a week earlier or later.
        week_steps = 7 * calendar.slot_count
        is_running = np.pad(~is_working_day & ~is_dropout[row] & (values == values), week_steps)
        is_disproved = is_working_day | is_running[: len(values)] | is_running[2 * week_steps :]
        if row not in high_rows and is_disproved[is_dropout[row]].mean() < 0.5:
            continue
        if np.isfinite(rounded := round_readings(values)).any():
            loads = remove_placeholders(rounded, calendar.slot_count, is_working_day)
            if np.isfinite(loads).sum() >= _MIN_SCREENED_DAYS * calendar.slot_count:
                values[np.isnan(loads)] = np.nan


def split_training_windows(
    batch: SeriesBatch, horizon: int, member_count: int = 1
) -> Iterator[tuple[slice, LoadWindow]]:
    """Yield the newest WINDOW_STEPS of `batch`, a few rows at a time."""
    device_count, step_count = batch.values.shape
    if step_count == 0:
        return
    retain_heap(device_count)
    row_count = _WINDOW_READING_COUNT // min(step_count, WINDOW_STEPS)
    if member_count >= 2 * MIN_MEMBERS_PER_PART:
        # Minibatches have smaller features, so more devices can share each NumPy call.
        row_count *= min(member_count // MIN_MEMBERS_PER_PART, 4)
    for start in range(0, device_count, row_count):
        rows = slice(start, start + row_count)
        recent = slice_batch(batch, rows, step_count - WINDOW_STEPS, step_count)
        yield rows, build_window(recent, horizon, is_training=True)


def retain_heap(device_count: int) -> None:
    """Allocate and free one untouched block, which raises glibc's trim threshold to twice its size.

    Otherwise the heap shrinks after each batch, and page faults triple the cost of the next.
    """
    np.empty(min(device_count + 4, 24) << 19, np.uint8)


def has_enough_history(window: LoadWindow) -> NDArray[np.bool_]:
    """Return, per device, whether it may contribute an update or a score."""
    min_reading_count = MIN_HISTORY_DAYS * window.calendar.slot_count
    return np.asarray(window.reading_counts >= min_reading_count)


def measure_losses(forecasts: Floats, window: LoadWindow) -> Floats:
    """Return each device's mean absolute error on the validation origins, in units of its scale."""
    origins = window.get_validation_origins()
    targets, is_target = window.get_targets()
    origin_weights = window.observed * window.draw_secret_weights()
    weights = is_target[:, :, origins] * origin_weights[:, None, origins]
    errors = np.abs(forecasts[:, :, origins] - targets[:, :, origins]) * weights
    losses = errors.sum(axis=(1, 2)) / np.maximum(weights.sum(axis=(1, 2)), 1)
    return np.asarray(np.fmax(np.fmin(losses, MAX_VALIDATION_LOSS), MIN_VALIDATION_LOSS))
