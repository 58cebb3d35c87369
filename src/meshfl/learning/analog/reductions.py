"""Reductions over the last axis that skip NaN. Each is NaN where all of its values are."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from meshfl.learning.arrays import Floats, count_steps
from meshfl.learning.order_statistics import select_order_statistics

# From this size on, a copy with a sparse mask is faster than np.where, and counting bits than BLAS.
_MIN_LARGE_SIZE, _MIN_LONG_STEPS = 2048, 513


def fill_missing(values: Floats, fallback: ArrayLike = 0) -> Floats:
    if values.size < _MIN_LARGE_SIZE or isinstance(fallback, np.ndarray):
        return np.where(values == values, values, fallback)
    filled = values.copy()
    np.copyto(filled, fallback, where=values != values)
    return filled


def count_values(values: Floats) -> Floats:
    # A product with ones is several times as fast as a sum over a short axis.
    return sum_spans((values == values).astype(np.float32), (values.shape[-1],))[..., 0]


def sum_spans(values: Floats, spans: tuple[int, ...]) -> Floats:
    """Return [..., span]: the sums of the last `spans` of `values`, which must not be NaN."""
    matrix = _get_span_matrix(values.shape[-1], spans)
    # BLAS rounds a row of one product differently depending on the other rows.
    return (values[:, None] @ matrix)[:, 0] if values.ndim == 2 else values @ matrix


@lru_cache(maxsize=256)
def _get_span_matrix(size: int, spans: tuple[int, ...]) -> Floats:
    return np.asarray(np.arange(size)[:, None] >= size - np.array(spans), np.float32)


def average_spans(values: Floats, spans: tuple[int, ...]) -> Floats:
    """Return [..., span]: the means of the last `spans` values."""
    counts = sum_spans((values == values).astype(np.float32), spans)
    return sum_spans(fill_missing(values), spans) / counts


def compute_mean(values: Floats) -> Floats:
    return average_spans(values, (values.shape[-1],))[..., 0]


def compute_quantiles(values: Floats, levels: Sequence[float]) -> Floats:
    """Return [level, ...]. A level between two values gives their mean."""
    size = values.shape[-1]
    levels_by_row = np.array(levels, np.float32).reshape(-1, *[1] * (values.ndim - 1))
    if values.ndim == 2 and size >= _MIN_LONG_STEPS:
        ranks = levels_by_row * np.maximum(count_steps(values == values) - 1, 0).astype(np.float32)
        indexes = np.concatenate([ranks, np.ceil(ranks)]).astype(np.intp)
        # Arithmetic can set the sign bit of a NaN, which would then sort first.
        selected = select_order_statistics(fill_missing(values, np.nan), indexes.T).T
        return np.asarray((selected[: len(levels)] + selected[len(levels) :]) / 2)
    ordered, counts = _sort_values(values)
    starts = np.arange(0, values.size, size).reshape(values.shape[:-1])
    ranks = levels_by_row * np.maximum(counts - 1, 0)
    low = ordered.take(starts + ranks.astype(np.intp))
    low += ordered.take(starts + np.ceil(ranks).astype(np.intp))
    return np.asarray(low / 2)


def compute_median(values: Floats) -> Floats:
    """Equals compute_quantiles at 0.5, in half the NumPy calls."""
    size = values.shape[-1]
    if values.ndim == 2 and size >= _MIN_LONG_STEPS:
        return np.asarray(compute_quantiles(values, [0.5])[0])
    ordered, counts = _sort_values(values)
    # Twice the index of each row's middle. Without values, the upper one is the row's own NaN.
    middles = np.arange(0, 2 * values.size, 2 * size) + counts.astype(np.intp).ravel()
    sums = ordered.take((middles - 1) >> 1) + ordered.take(middles >> 1)
    return (sums / 2).reshape(values.shape[:-1])


def _sort_values(values: Floats) -> tuple[Floats, Floats]:
    """Return a sorted copy, and the counts of the values that are not NaN."""
    ordered, size = values.copy(), values.shape[-1]
    ordered.sort()
    # The counts are integers, so this product needs no protection from the other rows.
    return ordered, (ordered == ordered).astype(np.float32) @ _get_span_matrix(size, (size,))[:, 0]


def move_last_axis(values: Floats) -> Floats:
    """Return np.moveaxis(values, -1, 0), which takes ten times as long."""
    return values.transpose(-1, *range(values.ndim - 1))


def split_columns(values: Floats) -> Floats:
    """Convert [row, feature] to a sequence of features, each [row, 1]."""
    return values.T[..., None]


def stack_features(features: Sequence[ArrayLike], shape: tuple[int, ...], axis: int) -> Floats:
    """Broadcast each feature to `shape`, and stack them along `axis`. NaN becomes 0."""
    stacked = np.empty((*shape[:axis], len(features), *shape[axis:]), np.float32)
    destinations = np.rollaxis(stacked, axis)
    for index, feature in enumerate(features):
        destinations[index] = feature
    np.copyto(stacked, 0, where=stacked != stacked)
    return stacked
