"""The input of a signature: readings as z-scores, with sensor defects masked."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.clustering.encoding import Floats, Indexes
from meshfl.learning.arrays import count_steps, pad_steps, sum_steps
from meshfl.learning.order_statistics import select_order_statistics


class StandardizedLoads(NamedTuple):
    # [device, step]: z-scores, and 1 where the reading is valid. Both are 0 elsewhere.
    loads: Floats
    mask: Floats
    # [device, 1]: standard deviation over root mean square; 0 for a sensor that reports a constant.
    variation: Floats
    # [device, 1]: variance of the z-scores that is due to the sensor's quantization.
    rounding_power: Floats


def _compute_ranks(is_valid: NDArray[np.bool_], levels: list[float]) -> Indexes:
    """Return [device, level]: the rank of each quantile among the valid values."""
    last_ranks = np.maximum(count_steps(is_valid) - 1, 0)
    return np.asarray(np.rint(last_ranks[:, None] * levels), np.intp)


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
    steps = values[:, 1:] - values[:, :-1]
    magnitudes = np.abs(steps)
    is_repeat = steps == 0
    (rows,) = (is_repeat[:, 1:] & is_repeat[:, :-1]).any(axis=1).nonzero()
    quanta = np.zeros((len(values), 1), np.float32)
    if len(rows):
        quanta[rows, 0] = np.where(magnitudes[rows] > 0, magnitudes[rows], np.inf).min(axis=1)
        values[rows] = _mask_stuck_readings(values[rows], step_seconds)
    ranks = _compute_ranks(magnitudes == magnitudes, [0.9])
    limit = 2.5 * np.maximum(select_order_statistics(magnitudes, ranks), quanta)
    rises, falls = steps > limit, steps < -limit
    values[:, 1:-1][rises[:, :-1] & falls[:, 1:] | falls[:, :-1] & rises[:, 1:]] = np.nan
    return quanta


def standardize_loads(values: Floats, step_seconds: int) -> StandardizedLoads:
    # Differences cannot overflow.
    values = np.multiply(values, 1 / 16, dtype=np.float32, order="C")
    values[~np.isfinite(values)] = np.nan
    quanta = _remove_defects(values, step_seconds)
    is_valid = np.isfinite(values)
    low, high = select_order_statistics(values, _compute_ranks(is_valid, [0.02, 0.98])).T[..., None]
    # A load that is rarely on consists of its extreme values.
    for row in np.flatnonzero(high <= low):
        low[row], high[row] = np.fmin.reduce(values[row]), np.fmax.reduce(values[row])
    margin, scale = (high - low) / 4, np.maximum(np.maximum(high, -low), 1e-30)
    loads = values.clip(low - margin, high + margin)
    loads[~is_valid] = 0
    is_outlier = is_valid & (loads != values)
    if is_outlier.any():
        # Outliers that last under three steps are spikes: two in a row, or one beside a gap.
        padded = pad_steps(is_outlier, 2, 2)
        is_valid &= ~is_outlier | padded[:, :-4] | padded[:, 4:]
    mask = is_valid.astype(np.float32)
    counts = np.maximum(sum_steps(mask), 1)
    loads /= scale
    mean = (np.vecdot(loads, mask) / counts)[:, None]
    loads -= mean
    loads *= mask
    deviation = np.sqrt(np.vecdot(loads, loads) / counts)[:, None] + 1e-4
    loads /= deviation
    variation = np.where(high > low, deviation / np.hypot(mean, deviation), 0)
    # A load with under four levels is switched, not rounded.
    quanta = np.where(quanta < 0.4 * (high - low), quanta, 0) / scale / deviation
    return StandardizedLoads(loads, mask, variation, quanta**2 / 12)
