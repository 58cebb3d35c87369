"""Autoregression from autocovariances (Yule-Walker), which add up across devices.

The Gram matrix of the lags is Toeplitz, so ORDER + horizon numbers describe the whole regression.
"""

from functools import lru_cache

import numpy as np

from meshfl.learning.arrays import Floats, stack_lags, stack_leads
from meshfl.learning.toeplitz import solve_toeplitz
from meshfl.learning.window import split_devices

ORDER = 24
_TAPER_KNOT_STEPS = 256
_TAPER_EDGE_STEPS = 96
_LAGS = np.arange(ORDER)
_TOEPLITZ_INDEXES = np.abs(_LAGS[:, None] - _LAGS)
_RELATIVE_RIDGE = 1e-4 * np.eye(ORDER)


def compute_taper(weights: Floats) -> Floats:
    """Return a smooth gain that follows a few of the `weights` and falls to 0 at both ends.

    Abrupt ends, or a weight for each step, would add white noise, which would bias the filters.
    """
    basis = _build_taper_basis(weights.shape[1])
    knots = weights.take(range(len(basis)), axis=1, mode="wrap")
    return np.asarray(((0.5 + 0.5 * knots[:, None]) @ basis)[:, 0])


@lru_cache(maxsize=16)
def _build_taper_basis(step_count: int) -> Floats:
    knots = np.arange(2 + step_count // _TAPER_KNOT_STEPS)
    distances = np.abs(np.linspace(0, knots[-1], step_count) - knots[:, None])
    positions = (np.arange(step_count) + 0.5) / min(_TAPER_EDGE_STEPS, step_count / 6)
    rise = np.sin(np.pi / 2 * np.minimum(positions, 1))
    return np.asarray((1 - distances).clip(0, 1) * rise * rise[::-1], np.float32)


def compute_autocovariances(series: Floats, horizon: int) -> Floats:
    """Return [device, ORDER + horizon]: sums of products at lags from 0."""
    products = np.vecdot(stack_leads(series, ORDER + horizon - 1), series[:, None])
    return np.concatenate([np.vecdot(series, series)[:, None], products], axis=1)


def compute_correlations(autocovariances: Floats) -> Floats:
    """Divide by the variance. A constant series counts as white noise."""
    correlations = np.asarray(autocovariances / (autocovariances[..., :1] + 1e-20), np.float32)
    correlations[..., 0] = 1
    return correlations


def solve_filters(autocovariances: Floats) -> Floats:
    """Return [..., horizon, ORDER]: the least-squares weights of the lags for each lead."""
    correlations = compute_correlations(autocovariances)
    leads = np.arange(1, correlations.shape[-1] - ORDER + 1)
    first_rows = correlations[..., :ORDER] + _RELATIVE_RIDGE[0]
    filters = solve_toeplitz(first_rows, correlations.take(leads[:, None] + _LAGS, axis=-1))
    return np.ascontiguousarray(filters, np.float32)


# An entry takes 18 kB at the longest horizon, and 0.1 ms to compute.
@lru_cache(maxsize=16)
def solve_cluster_filters(correlations: bytes) -> Floats:
    """Return the filters for a model's float32 `correlations`, which all members share."""
    return solve_filters(np.frombuffer(correlations, np.float32))


def compare_errors(old_correlations: Floats, new_correlations: Floats) -> float:
    """Return the squared one-step error of the old filter over that of the new, on the new data."""
    filters = solve_filters(np.array([old_correlations, new_correlations])[:, : ORDER + 1])[:, 0]
    gram = new_correlations[_TOEPLITZ_INDEXES] + _RELATIVE_RIDGE
    errors = 1 + np.vecdot(filters, filters @ gram - 2 * new_correlations[1 : ORDER + 1])
    return float(errors[0] / errors[1])


def apply_filters(filters: Floats, series: Floats) -> Floats:
    """Return the forecasts of `series` from every origin, as [device, horizon, origin]."""
    device_count, step_count = series.shape
    forecasts = np.empty((device_count, filters.shape[-2], step_count), np.float32)
    lags = stack_lags(series, ORDER)
    # BLAS needs a copy of the overlapping lags.
    for devices in split_devices(device_count, step_count):
        weights = filters[devices] if filters.ndim == 3 else filters
        np.matmul(weights, lags[devices].copy(), out=forecasts[devices])
    return forecasts
