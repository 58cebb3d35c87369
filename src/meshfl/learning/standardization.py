"""The input of a signature: readings as z-scores, with sensor defects masked."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.clustering.encoding import Floats, Indexes


class StandardizedLoads(NamedTuple):
    # [device, step]: z-scores, and 1 where the reading is valid. Both are 0 elsewhere.
    loads: Floats
    mask: Floats
    # [device, 1]: standard deviation over root mean square; 0 for a sensor that reports a constant.
    variation: Floats
    # [device, 1]: variance of the z-scores that is due to the sensor's quantization.
    rounding_power: Floats


def _compute_quantiles(values: Floats, levels: list[float]) -> list[Floats]:
    """Return one column per level, ignoring NaN. np.nanquantile loops over rows in Python."""
    last_indexes = np.maximum((values == values).sum(axis=1, keepdims=True) - 1, 0)
    indexes = np.rint(last_indexes * levels).astype(np.intp)
    return np.hsplit(np.take_along_axis(np.sort(values, axis=1), indexes, axis=1), len(levels))


def compute_masked_mean(values: Floats, mask: Floats) -> Floats:
    means: Floats = np.vecdot(values, mask) / np.maximum(mask.sum(axis=1), 1)
    return means[:, None]


def _measure_run_lengths(is_repeat: NDArray[np.bool_]) -> Indexes:
    """Return, for each reading, the length of the run of equal readings that contains it."""
    starts_run = np.pad(~is_repeat, ((0, 0), (1, 0)), constant_values=True)
    lengths = np.diff(np.flatnonzero(starts_run), append=starts_run.size)
    return np.repeat(lengths, lengths).reshape(starts_run.shape)


def _mask_stuck_readings(values: Floats, step_seconds: int) -> Floats:
    lengths = _measure_run_lengths(values[:, 1:] == values[:, :-1])
    valid_counts = np.isfinite(values).sum(axis=1)
    run_steps = max(3, 7200 // step_seconds)
    is_stuck = lengths > run_steps
    # A coarsely quantized sensor has many short runs, and repeats a flat load for a whole night.
    is_coarse = ((lengths > 1) & ~is_stuck).sum(axis=1) > 0.1 * valid_counts
    is_stuck[is_coarse] = lengths[is_coarse] > 8 * run_steps
    # A load that is constant for much of the time, such as lighting, is not defective.
    is_stuck[is_stuck.sum(axis=1) > 0.3 * valid_counts] = False
    return np.where(is_stuck, np.nan, values)


def _remove_defects(values: Floats, step_seconds: int) -> Floats:
    """Replace stuck readings and spikes in `values` with NaN.

    Return each sensor's quantization step, or 0 if it never repeats a reading twice in a row.
    """
    steps = np.diff(values, axis=1)
    magnitudes = np.abs(steps)
    rows = np.flatnonzero((magnitudes[:, 1:] + magnitudes[:, :-1] == 0).any(axis=1))
    quanta = np.zeros((len(values), 1), np.float32)
    if len(rows):
        quanta[rows, 0] = np.where(magnitudes[rows] > 0, magnitudes[rows], np.inf).min(axis=1)
        values[rows] = _mask_stuck_readings(values[rows], step_seconds)
    (typical_step,) = _compute_quantiles(magnitudes, [0.9])
    limit = 2.5 * np.maximum(typical_step, quanta)
    rises, falls = steps > limit, steps < -limit
    values[:, 1:-1][rises[:, :-1] & falls[:, 1:] | falls[:, :-1] & rises[:, 1:]] = np.nan
    return quanta


def standardize_loads(values: Floats, step_seconds: int) -> StandardizedLoads:
    values = values / 16  # Differences cannot overflow.
    values[np.isinf(values)] = np.nan
    quanta = _remove_defects(values, step_seconds)
    minimum, low, high, maximum = _compute_quantiles(values, [0, 0.02, 0.98, 1])
    # A load that is rarely on consists of its extreme values.
    low, high = np.where(high > low, [low, high], [minimum, maximum])
    margin, scale = (high - low) / 4, np.maximum(np.maximum(high, -low), 1e-30)
    clipped = np.fmin(np.fmax(values, low - margin), high + margin)
    is_valid = np.isfinite(values)
    # Outliers that last under three steps are spikes: two in a row, or one beside a gap.
    is_outlier = np.pad(is_valid & (clipped != values), ((0, 0), (2, 2)))
    is_valid &= ~is_outlier[:, 2:-2] | is_outlier[:, :-4] | is_outlier[:, 4:]
    values, mask = clipped / scale, is_valid.astype(np.float32)
    mean = compute_masked_mean(values, mask)
    centered = (values - mean) * mask
    deviation = np.sqrt(compute_masked_mean(centered**2, mask)) + 1e-4
    variation = np.where(high > low, deviation / np.hypot(mean, deviation), 0)
    # A load with under four levels is switched, not rounded.
    quanta = np.where(quanta < 0.4 * (high - low), quanta, 0) / scale / deviation
    return StandardizedLoads(centered / deviation, mask, variation, quanta**2 / 12)
