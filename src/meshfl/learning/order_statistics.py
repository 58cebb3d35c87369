"""Exact order statistics of series, [device, step], without sorting whole rows.

With AVX-512, NumPy sorts up to 512 values with one sorting network, in 1 ns each. A longer row
needs partitioning, which takes 9 ns per value on AMD's Zen 4 (journal/survey-cost.md).
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, count_steps, stack_shifts

_BLOCK_STEPS = 512
_MAX_STEP_COUNT = 8 * _BLOCK_STEPS
# With fewer rows, the additional NumPy calls cost more than they save.
_MIN_BLOCKWISE_ROW_COUNT = 8
# Rows of this many samples sort in 0.1 us.
_SAMPLE_COUNT = 62
_MAX_KEY = 0x7FFFFFFF

_Keys = NDArray[np.int32]


def select_order_statistics(series: Floats, ranks: NDArray[np.intp]) -> Floats:
    """Return the values at `ranks`, [device, k], of each sorted row. np.nan sorts last."""
    row_count, step_count = series.shape
    if row_count < _MIN_BLOCKWISE_ROW_COUNT or not _BLOCK_STEPS < step_count <= _MAX_STEP_COUNT:
        return _select_by_sorting(series, ranks)
    return _select_from_blocks(series, ranks % step_count)


def _select_by_sorting(series: Floats, ranks: NDArray[np.intp]) -> Floats:
    keys = _reverse_negatives(series.view(np.int32))
    keys.sort()
    return _reverse_negatives(keys[np.arange(len(keys))[:, None], ranks]).view(np.float32)


def _reverse_negatives(bits: _Keys, out: _Keys | None = None) -> _Keys:
    """Convert the bits of floats to integers of the same order, which sort faster, or back."""
    flips: _Keys = np.right_shift(bits, 31, out=out)
    flips &= _MAX_KEY
    flips ^= bits
    return flips


def _select_from_blocks(series: Floats, ranks: NDArray[np.intp]) -> Floats:
    """Sort each block of a row, and then merge only a short window of each.

    Every `block_count`-th value of a sorted block is a sample. Their order gives a lower bound
    with a known rank, within `margin`. The windows start at the last samples up to that bound.
    """
    row_count, step_count = series.shape
    block_count = -(-step_count // _BLOCK_STEPS)
    sample_count, margin = -(-step_count // block_count**2), block_count * (block_count - 1)
    keys = np.empty((row_count, block_count**2 * sample_count), np.int32)
    if (bits := series.view(np.int32)).min() < 0:
        _reverse_negatives(bits, keys[:, :step_count])
    else:
        keys[:, :step_count] = bits
    keys[:, step_count:] = _MAX_KEY
    blocks = keys.reshape(row_count, block_count, -1)
    blocks.sort()
    samples = blocks[..., block_count - 1 :: block_count].copy()
    rows, indexes = np.arange(row_count)[:, None], (ranks - margin) // block_count
    bounds = np.sort(samples.reshape(row_count, -1))[rows, indexes.clip(0)]
    bounds[indexes < 0] = -_MAX_KEY
    # argmax needs a sample above each bound. A window starts before the last one anyway.
    samples[..., -1] = _MAX_KEY
    np.minimum(bounds, _MAX_KEY - 1, out=bounds)
    # [device, k, block]
    starts = block_count * np.argmax(samples[:, None] > bounds[..., None, None], axis=3)
    np.minimum(starts, blocks.shape[2] - margin, out=starts)
    windows = stack_shifts(blocks, blocks.shape[2] - margin + 1)
    merged = windows[rows[..., None], np.arange(block_count), starts].reshape(*ranks.shape, -1)
    merged.sort()
    indexes = ranks - starts.sum(axis=2)
    values = merged[rows, np.arange(ranks.shape[1]), indexes.clip(0)]
    # A bound that occurs often can be the result, and lie before the windows.
    values = np.where((indexes < 0) | (values < bounds), bounds, values)
    return _reverse_negatives(values).view(np.float32)


def find_jump_rows(magnitudes: Floats, min_ratio: float) -> NDArray[np.intp]:
    """Return at least the rows in which a minority exceeds all other values `min_ratio` times.

    NaN is ignored. A jump between two adjacent values is also one between the samples around them,
    provided that the samples include the row's extremes.
    """
    stride = max(1, -(-magnitudes.shape[1] // _SAMPLE_COUNT))
    minima, maxima = (
        function.reduce(magnitudes, axis=1, initial=np.nan) for function in (np.fmin, np.fmax)
    )
    samples = np.column_stack([minima, maxima, magnitudes[:, ::stride]])
    samples.sort()
    is_jump = samples[:, 1:] / min_ratio > samples[:, :-1]
    rows = np.flatnonzero(is_jump.any(axis=1))
    if not len(rows):
        return rows
    thresholds = np.where(is_jump[rows], samples[rows, 1:], 0).max(axis=1, keepdims=True)
    candidates = magnitudes[rows]
    return rows[count_steps(candidates >= thresholds) <= count_steps(candidates < thresholds)]
