"""Rules of training that hold for every model: windows, minimum history and validation loss."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats
from meshfl.learning.segment import MIN_MEMBERS_PER_PART
from meshfl.learning.window import WINDOW_STEPS, LoadWindow, build_window, slice_batch
from meshfl.readings.series import SeriesBatch

# Two days with a quarter of the readings missing.
MIN_HISTORY_DAYS = 1.5
# The lower bound keeps ratios of losses meaningful for constant loads.
MIN_VALIDATION_LOSS = 0.002
MAX_VALIDATION_LOSS = 4.0
# Readings per window, over all its devices. Larger windows fall out of the processor's cache.
_WINDOW_READING_COUNT = 16 * WINDOW_STEPS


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
    """Return each device's mean absolute error on the validation origins, in units of its scale.

    The loss has a lower bound. It is NaN if a forecast of positive weight is not finite.
    """
    origins = window.get_validation_origins()
    targets, is_target = window.get_targets()
    origin_weights = window.observed * window.draw_secret_weights()
    weights = is_target[:, :, origins] * origin_weights[:, None, origins]
    errors = np.where(weights > 0, np.abs(forecasts[:, :, origins] - targets[:, :, origins]), 0)
    losses = (errors * weights).sum(axis=(1, 2)) / np.maximum(weights.sum(axis=(1, 2)), 1)
    return np.where(np.isfinite(losses), np.maximum(losses, MIN_VALIDATION_LOSS), np.nan)


def bound_compared_losses(losses: Floats) -> Floats:
    """Bound `losses` [device, model], but keep each device's ratios to its lowest loss up to 2.

    The bound limits one device's influence. Clipping alone would make all models above it equal, so
    that every step of a diverging model would pass. NaN becomes the highest loss.
    """
    lowest = np.fmin.reduce(losses, axis=1, keepdims=True)
    scaled = losses / np.fmax(lowest / MAX_VALIDATION_LOSS, 1)
    upper_bounds = np.fmax(2 * clip_losses(lowest), MAX_VALIDATION_LOSS)
    return np.asarray(np.fmax(np.fmin(scaled, upper_bounds), MIN_VALIDATION_LOSS))


def clip_losses(losses: Floats) -> Floats:
    """Bound `losses`. NaN becomes the highest loss."""
    return np.asarray(np.fmax(np.fmin(losses, MAX_VALIDATION_LOSS), MIN_VALIDATION_LOSS))
