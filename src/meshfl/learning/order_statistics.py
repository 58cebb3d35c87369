"""Exact order statistics of series, [device, step], without sorting whole rows.

With AVX-512, NumPy sorts up to 512 values with one sorting network, in 1 ns each. A longer row
needs partitioning, which takes 9 ns per value on AMD's Zen 4 (journal/survey-cost.md).
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, count_steps, stack_shifts

_BLOCK_STEPS = 512
_MAX_STEP_COUNT = 16 * _BLOCK_STEPS
# With fewer rows, the additional NumPy calls cost more than they save.
_MIN_BLOCKWISE_ROW_COUNT = 8
# Rows of this many samples sort in 0.1 us.
_SAMPLE_COUNT = 62
_MAX_KEY, _INFINITY_KEY = 0x7FFFFFFF, 0x7F800000

_Keys = NDArray[np.int32]


def select_order_statistics(series: Floats, ranks: NDArray[np.intp]) -> Floats:
    """Return the values at `ranks`, [device, k], of each sorted row. np.nan sorts last.

    This is fastest for ranks in the outer tenths of a row's readings.
    """
    row_count, step_count = series.shape
    if row_count < _MIN_BLOCKWISE_ROW_COUNT or not _BLOCK_STEPS < step_count <= _MAX_STEP_COUNT:
        return _select_by_sorting(series, ranks)
    values, is_exact = _select_from_tails(series, ranks % step_count)
    if len(rows := np.flatnonzero(~is_exact.all(axis=1))):
        values[rows] = _select_by_sorting(series[rows], ranks[rows])
    return values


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


def _select_from_tails(series: Floats, ranks: NDArray[np.intp]) -> tuple[Floats, NDArray[np.bool_]]:
    """Sort each block of a row, and then merge only the blocks' tails on the side of the rank.

    Also return whether each value is exact, which it is if no block's omitted part reaches it.
    """
    row_count, step_count = series.shape
    block_count = -(-step_count // _BLOCK_STEPS)
    block_steps, tail_steps = -(-step_count // block_count), _BLOCK_STEPS // block_count
    keys = np.empty((row_count, block_count * block_steps), np.int32)
    _reverse_negatives(series.view(np.int32), keys[:, :step_count])
    keys[:, step_count:] = _MAX_KEY
    blocks = keys.reshape(row_count, block_count, block_steps)
    blocks.sort()
    # The next three arrays are by [device, k, block].
    counts = count_steps(blocks <= _INFINITY_KEY)[:, None]
    is_upper = 2 * ranks[..., None] >= counts.sum(axis=2, keepdims=True)
    starts = np.maximum(counts - tail_steps, 0) * is_upper
    rows = np.arange(row_count)[:, None]
    windows = stack_shifts(blocks, block_steps - tail_steps + 1)
    tails = windows[rows[..., None], np.arange(block_count), starts]
    lower_bounds = np.where(starts > 0, tails[..., 0], -_MAX_KEY).max(axis=2)
    upper_bounds = np.where(starts + tail_steps < counts, tails[..., -1], _MAX_KEY).min(axis=2)
    merged = tails.reshape(*ranks.shape, -1)
    merged.sort()
    indexes = ranks - starts.sum(axis=2)
    values = merged[rows, np.arange(ranks.shape[1]), indexes % merged.shape[2]]
    is_exact = (indexes >= 0) & (indexes < merged.shape[2])
    is_exact &= (lower_bounds <= values) & (values <= upper_bounds)
    return _reverse_negatives(values).view(np.float32), is_exact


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
