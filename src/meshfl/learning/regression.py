"""Newton steps for the absolute error, from statistics that add up across devices."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, sum_steps
from meshfl.learning.window import split_devices

# The loss is quadratic for errors under this fraction of the device's mean absolute error.
SMOOTHING_FRACTION = 0.2
MIN_SMOOTHING = 1e-3
# The reweighted curvature bounds the true one from above, so any step multiple under 2 descends.
RELAXATION = 1.6
# A step from the default weights mostly falls short even at the largest safe multiple.
FIRST_RELAXATION = 1.95


def compute_newton_statistics(
    features: Floats, errors: Floats, origin_weights: Floats
) -> tuple[Floats, Floats]:
    """Return the curvature [device, feature, feature] and the descent [device, lead, feature].

    `features` is [device, feature, origin], and `errors` (target minus forecast, 0 for a gap) is
    [device, lead, origin]. This is iteratively reweighted least squares with one curvature for all
    leads; the descent direction is exact for each lead, so the fixed point minimizes its loss.
    """
    (device_count, size, origin_count), lead_count = features.shape, errors.shape[1]
    shares = origin_weights / np.maximum(sum_steps(origin_weights), 1)[:, None]
    magnitudes = np.abs(errors)
    mean_errors = magnitudes @ shares[:, :, None]
    magnitudes += SMOOTHING_FRACTION * mean_errors + MIN_SMOOTHING
    weights = np.divide(shares[:, None], magnitudes, out=magnitudes)
    lead_totals = sum_steps(weights)[:, :, None] + np.float32(1e-20)
    lead_factors = lead_totals.sum(axis=1, keepdims=True) / (lead_count * lead_totals)
    curvature_weights = (lead_factors.mT / lead_count) @ weights
    # Two general products cover the lower triangle. BLAS's symmetric product has no kernel for
    # small matrices, and takes three times as long with AVX-512.
    half = size // 8 * 4
    products = np.empty((device_count, size + lead_count, size), np.float32)
    weights *= errors
    for devices in split_devices(device_count, origin_count):
        inputs, results = features[devices], products[devices]
        rows = np.empty((len(inputs), size + lead_count, origin_count), np.float32)
        np.multiply(inputs, curvature_weights[devices], out=rows[:, :size])
        rows[:, size:] = weights[devices]
        np.matmul(rows[:, :half], inputs[:, :half].mT, out=results[:, :half, :half])
        np.matmul(rows[:, half:], inputs.mT, out=results[:, half:])
    products[:, :half, half:] = products[:, half:size, :half].mT
    return products[:, :size], lead_factors * products[:, size:]


def solve_step(curvature: Floats, descent: Floats, damping: float) -> Floats:
    """Return descent / curvature, with the diagonal of `curvature` raised by `damping` times."""
    damped = curvature.astype(np.float64)
    diagonal = np.einsum("...ii->...i", damped)
    floor = diagonal.sum(axis=-1, keepdims=True) * (0.01 * damping / diagonal.shape[-1]) + 1e-12
    diagonal *= 1 + damping
    diagonal += floor
    return np.ascontiguousarray(np.linalg.solve(damped, descent.mT).mT, np.float32)


def solve_nonnegative(gram: Floats, products: Floats, damping: float) -> Floats:
    """Return least-squares weights [device, feature], dropping the lowest while any is negative.

    `gram` is [device, feature, feature] for very few features; `products` is [device, 1, feature].
    """
    weights = solve_step(gram, products, damping)[:, 0]
    lowest = weights.min(axis=1)
    if len(rows := (lowest < 0).nonzero()[0]):
        support = (weights > lowest[:, None])[rows, None]
        reduced_gram = gram[rows] * (support & support.mT)
        weights[rows] = solve_nonnegative(reduced_gram, products[rows] * support, damping)
    return weights


def count_statistics(feature_count: int, lead_count: int) -> int:
    return feature_count * (feature_count + 1) // 2 + feature_count * lead_count


def pack_statistics(curvature: Floats, descent: Floats) -> Floats:
    """Return [device, value]: the upper triangle of `curvature`, then `descent`."""
    rows, columns = _get_triangle(curvature.shape[-1])
    return np.concatenate([curvature[:, rows, columns], descent.reshape(len(descent), -1)], axis=1)


def unpack_statistics(values: Floats, feature_count: int) -> tuple[Floats, Floats]:
    rows, columns = _get_triangle(feature_count)
    curvature = np.empty((feature_count, feature_count), np.float32)
    curvature[rows, columns] = curvature[columns, rows] = values[: len(rows)]
    return curvature, values[len(rows) :].reshape(-1, feature_count)


def clip_rows(vectors: Floats, max_norm: float) -> Floats:
    """Scale down each row whose Euclidean norm exceeds `max_norm`."""
    norms = np.sqrt(np.vecdot(vectors, vectors))
    return np.asarray(vectors * (max_norm / np.maximum(norms, max_norm))[:, None])


@cache
def _get_triangle(size: int) -> tuple[NDArray[np.intp], ...]:
    return np.triu_indices(size)
