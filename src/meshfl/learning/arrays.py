"""Sums and shifted views of series that are indexed by [device, step]."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]


def sum_steps(series: Floats) -> Floats:
    """Sum over the last axis. A dot product is faster than `ndarray.sum`."""
    return np.asarray(np.vecdot(series, _get_ones(series.shape[-1])))


@lru_cache(maxsize=64)
def _get_ones(count: int) -> Floats:
    return np.ones(count, np.float32)


def stack_shifts(series: Floats, shift_count: int) -> Floats:
    """Return a view with view[..., k, t] = series[..., t + k] for k < shift_count."""
    series = np.ascontiguousarray(series)
    shape = (*series.shape[:-1], shift_count, series.shape[-1] - shift_count + 1)
    return np.ndarray(shape, series.dtype, series.data, 0, (*series.strides, series.itemsize))


def stack_leads(series: Floats, lead_count: int) -> Floats:
    """Return [device, k, t] = series[device, t + 1 + k], or 0 beyond the end."""
    padding = np.zeros((len(series), lead_count), np.float32)
    return stack_shifts(np.concatenate([series[:, 1:], padding], axis=1), lead_count)


def stack_lags(series: Floats, lag_count: int) -> Floats:
    """Return [device, k, t] = series[device, t - k], or the first value before the start."""
    padding = series[:, :1].repeat(lag_count - 1, axis=1)
    return stack_shifts(np.concatenate([padding, series], axis=1), lag_count)[:, ::-1]


def compute_moving_mean(series: Floats, step_count: int) -> Floats:
    """Return the mean of the last `step_count` values at each step, or of all if fewer."""
    sums = series.cumsum(axis=1)
    sums[:, step_count:] = sums[:, step_count:] - sums[:, :-step_count]
    sums /= np.minimum(np.arange(1, series.shape[1] + 1, dtype=np.float32), step_count)
    return sums
