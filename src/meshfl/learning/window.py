"""Scale-free, bounded and gap-filled readings: the only input of a model."""

import hashlib
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import (
    Floats,
    stack_leads,
    sum_steps,
)
from meshfl.learning.calendar import Calendar, build_calendar
from meshfl.learning.order_statistics import select_order_statistics
from meshfl.readings.series import MAX_PLAUSIBLE_LOAD_KW, SeriesBatch

# A model sees this many of the newest steps: 28 days at 15 minutes.
WINDOW_STEPS = 2688
# Loads are clipped to this multiple of the device's scale.
MAX_SCALED_LOAD = 40.0
# The scale of a device whose loads are all zero.
MIN_SCALE_KW = 1e-9
# Secret weights differ from 1 by up to this much. The widest range without negative weights hides
# the most, and costs no accuracy (journal/reconstruction.md).
SECRET_WEIGHT_RANGE = np.float32(1.0)
# One block of origins in every _VALIDATION_PERIOD is kept for validation. The period is coprime
# to the lengths of a day and a week, so that the blocks cover all times of day.
_VALIDATION_BLOCK_STEPS = 4
_VALIDATION_PERIOD = 11
# Share of the readings at either end that may be outliers. A peak on every working day exceeds it.
_OUTLIER_FRACTION = 0.006
_RANGE_MARGIN = 0.15
# A load that stays outside the usual range for this many steps is a new level, not a spike.
_LEVEL_SHIFT_STEPS = 4
# A device's weight rises over this range of its autocorrelation, in standard errors. The lowest
# weight is positive, so that a cluster of only such devices still trains.
_SIGNAL_SCORES = (2.5, 4.5)
_SIGNAL_WEIGHTS = (1e-3, 1)


@dataclass(frozen=True, slots=True, eq=False)
class LoadSeries:
    """Consecutive readings of a few devices. Every step is also a forecast origin."""

    # [device, step]: load over the device's scale. A gap repeats the previous value.
    loads: Floats
    # [device, step]: `loads` without brief excursions from the range that is usual for the device.
    typical_loads: Floats
    # [device, step]: 1 for a reading, 0 for a gap.
    observed: Floats
    horizon: int
    # Flat indexes of the gaps, and of the reading before each of them.
    gap_indexes: NDArray[np.intp]
    gap_sources: NDArray[np.intp]

    def fill_gaps(self, series: Floats) -> None:
        """Overwrite the gaps of `series`, [device, step], with the value before each gap."""
        series.put(self.gap_indexes, series.take(self.gap_sources))

    def get_targets(self) -> tuple[Floats, Floats]:
        """Return the future loads and their `observed` mask, as [device, horizon, origin]."""
        return stack_leads(self.loads, self.horizon), stack_leads(self.observed, self.horizon)


@dataclass(frozen=True, eq=False)
class LoadWindow(LoadSeries):
    """The recent readings of devices that share a time range."""

    # [device]: mean absolute load in kW, without outliers.
    scales: Floats
    # [device]: the sum of `observed`.
    reading_counts: Floats
    # Covers the steps of `loads` and `horizon` more.
    calendar: Calendar
    # In training, inputs may draw on other days of the whole window; otherwise only on the past.
    is_training: bool

    @cached_property
    def day_grids(self) -> tuple[Floats, Floats]:
        """`typical_loads` and `observed` as [device, day, slot], both 0 at gaps."""
        calendar, is_usable = self.calendar, self.observed
        if not isinstance(calendar.cell_index, slice):
            # When clocks move forward, a slot can recur within the leads that rely on it.
            for day in range(1, -(-self.horizon // calendar.slot_count) + 1):
                lead = min(self.horizon, day * calendar.slot_count)
                spans = calendar.cells[lead - 1 : -1] - calendar.cells[:-lead]
                is_usable = is_usable * (spans[: self.loads.shape[1]] < day * calendar.slot_count)
        loads, observed = calendar.fold_series(self.typical_loads), calendar.fold_series(is_usable)
        loads *= observed
        return loads, observed

    def get_validation_origins(self) -> NDArray[np.bool_]:
        """Return the [origin] mask of the origins on which candidates are scored."""
        return find_validation_origins(self.calendar.first_step + np.arange(self.loads.shape[1]))

    def get_training_origins(self) -> Floats:
        """Return [device, origin]: 1 where the origin has a reading and is not for validation."""
        return self.observed * (~self.get_validation_origins()).astype(np.float32)

    @cached_property
    def signal_weights(self) -> Floats:
        """[device, 1]: near 0 for a sensor that reports only noise or a constant, and else 1."""
        means = np.vecdot(self.typical_loads, self.observed) / np.maximum(self.reading_counts, 1)
        deviations = (self.typical_loads - means[:, None]) * self.observed
        scores = []
        for lag in (1, self.calendar.slot_count):
            products = deviations[:, lag:] * deviations[:, :-lag]
            scores.append(sum_steps(products) / (np.sqrt(np.vecdot(products, products)) + 1e-6))
        weights = np.interp(np.max(scores, axis=0), _SIGNAL_SCORES, _SIGNAL_WEIGHTS)
        return np.asarray(weights[:, None], np.float32)

    def draw_secret_weights(self) -> Floats:
        """Return [device, origin] weights around 1 that only the device can reproduce."""
        return 1 + SECRET_WEIGHT_RANGE * draw_private_noise(self.loads, self.loads.shape[1])


def find_validation_origins(steps: NDArray[np.intp]) -> NDArray[np.bool_]:
    return np.equal(steps // _VALIDATION_BLOCK_STEPS % _VALIDATION_PERIOD, 0)


def find_gaps(is_gap: NDArray[np.bool_]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return `gap_indexes` and `gap_sources`. This clears the first column of `is_gap`."""
    is_gap[:, 0] = False
    (indexes,) = is_gap.ravel().nonzero()
    previous = indexes - 1
    return indexes, np.maximum.accumulate(previous * ~is_gap.take(previous))


def find_readings(values: Floats) -> NDArray[np.bool_]:
    """Return the mask of `values` that are neither gaps nor sensor faults."""
    return np.abs(values) <= MAX_PLAUSIBLE_LOAD_KW


def build_window(
    batch: SeriesBatch, horizon: int, *, is_training: bool, scale_step_count: int | None = None
) -> LoadWindow:
    """Normalize `batch` by the scale of its first `scale_step_count` steps (default: all)."""
    is_reading = find_readings(batch.values)
    is_gap = ~is_reading
    loads = np.array(batch.values, np.float32, order="C")
    loads[is_gap] = 0
    observed = is_reading.astype(np.float32)
    reading_counts = scale_counts = sum_steps(observed)
    if scale_step_count is not None:
        scale_counts = sum_steps(observed[:, :scale_step_count])
    scales = _compute_scales(loads[:, :scale_step_count], np.maximum(scale_counts, 1))
    loads /= scales[:, None]
    loads.clip(-MAX_SCALED_LOAD, MAX_SCALED_LOAD, out=loads)
    gap_indexes, gap_sources = find_gaps(is_gap)
    loads.put(gap_indexes, loads.take(gap_sources))
    return LoadWindow(
        loads=loads,
        typical_loads=_remove_spikes(loads, scale_step_count, scale_counts),
        observed=observed,
        horizon=horizon,
        gap_indexes=gap_indexes,
        gap_sources=gap_sources,
        scales=scales,
        reading_counts=reading_counts,
        calendar=build_batch_calendar(batch, horizon),
        is_training=is_training,
    )


def build_batch_calendar(batch: SeriesBatch, horizon: int) -> Calendar:
    step_count = batch.values.shape[1] + horizon
    return build_calendar(
        batch.first_step, step_count, batch.step_seconds, batch.time_zone, batch.holidays
    )


def _remove_spikes(loads: Floats, step_count: int | None, reading_counts: Floats) -> Floats:
    """Clip `loads` to their range on the first `step_count` steps, unless the excess has lasted."""
    ranks = (reading_counts * _OUTLIER_FRACTION).astype(np.intp)
    low, high = select_order_statistics(loads[:, :step_count], np.array([ranks, ~ranks]).T).T
    margin = (high - low) * np.float32(_RANGE_MARGIN)
    low -= margin
    high += margin
    (rows,) = ((loads.min(axis=1) < low) | (loads.max(axis=1) > high)).nonzero()
    if not len(rows):
        return loads
    excess = loads[rows]
    clipped = np.minimum(np.maximum(excess, low[rows, None]), high[rows, None])
    excess -= clipped
    (spikes,) = (excess != 0).ravel().nonzero()
    lags = np.minimum(np.arange(_LEVEL_SHIFT_STEPS)[:, None], spikes % loads.shape[1])
    recent = excess.take(spikes - lags)
    clipped.ravel()[spikes] += np.copysign(np.abs(recent).min(axis=0), recent[0])
    typical_loads = loads.copy()
    typical_loads[rows] = clipped
    return typical_loads


def _compute_scales(loads: Floats, reading_counts: Floats) -> Floats:
    magnitudes = np.abs(loads)
    scales = sum_steps(magnitudes) / reading_counts
    # Each pass shrinks the share of isolated spikes in the mean by a large factor.
    for _ in range(3):
        limits = scales * np.float32(MAX_SCALED_LOAD)
        if (magnitudes.max(axis=1) <= limits).all():
            break
        np.minimum(magnitudes, limits[:, None], out=magnitudes)
        scales = sum_steps(magnitudes) / reading_counts
    return np.asarray(np.maximum(scales, MIN_SCALE_KW), np.float32)


def slice_batch(batch: SeriesBatch, rows: slice, start: int, stop: int) -> SeriesBatch:
    """Return the columns from `start` (at least 0) to `stop` of some rows, without a copy."""
    start = max(start, 0)
    values = batch.values[rows, start:stop]
    return SeriesBatch(
        values, batch.first_step + start, batch.step_seconds, batch.time_zone, batch.holidays
    )


def split_devices(device_count: int, step_count: int) -> list[slice]:
    """Return groups of devices whose feature matrices fit the processor's cache together."""
    size = max(2 * WINDOW_STEPS // max(step_count, 1), 1)
    return [slice(start, start + size) for start in range(0, device_count, size)]


def draw_private_noise(secrets: NDArray[np.generic], count: int) -> Floats:
    """Return [device, count] uniform values in [-1, 1], keyed by each device's row of `secrets`.

    Equal readings give equal noise, so that repeating a round reveals nothing new. Without all
    the readings in `secrets`, the noise cannot be reproduced.
    """
    keys = [hashlib.sha256(row).digest() for row in np.ascontiguousarray(secrets)]
    stream = b"".join([hashlib.shake_128(key).digest(count) for key in keys])
    values = np.frombuffer(stream, np.uint8).reshape(len(keys), count).astype(np.float32)
    return values * np.float32(2 / 255) - np.float32(1)
