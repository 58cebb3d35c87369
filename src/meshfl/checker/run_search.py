"""Finds whole tags after any affine rescaling and rounding.

Rescaling preserves the order of values. A window's order code holds the results of comparing each
value with its next four. The code's hash is looked up among those of the tags, and a candidate is
confirmed by its correlation, so the cost barely depends on the number of tags.
"""

from collections.abc import Iterator
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshfl.synthetic.tags import TAG_LENGTH

# A tag is found if rounding left at least this many levels between its minimum and its maximum.
MIN_LEVEL_COUNT = 32
# An unrelated window reaches this correlation with a probability of about 3e-20.
MIN_CORRELATION = 0.999
# With two lags, chance matches take most of the time from 40,000 tags on.
LAGS = (1, 2, 3, 4)
# A code has three 16-bit words, each for four samples. Its hash is their weighted sum.
WORD_MULTIPLIERS = np.array([0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D], np.uint32)
# The leading bits of a hash index a filter that passes one window in 128, and has at most 256 MB.
FILTER_SPARE_BITS = 7
MAX_FILTER_BITS = 28
# Its trailing bits first index a smaller filter, which fits the processor's cache.
PREFILTER_MASK = np.uint32((1 << 22) - 1)


class RunIndex:
    def __init__(self, tags: NDArray[np.float64]) -> None:
        """`tags` is indexed by [tag, sample]."""
        self._normalized_tags = normalize_rows(tags)
        variants = [hash_code_variants(sign * tags) for sign in (1, -1)]
        hashes = np.concatenate([hashes for hashes, _ in variants])
        order = np.argsort(hashes)
        self._hashes = hashes[order]
        self._tag_indexes = np.concatenate([indexes for _, indexes in variants])[order]
        filter_bits = min(len(hashes).bit_length() + FILTER_SPARE_BITS, MAX_FILTER_BITS)
        self._filter_shift = np.uint32(32 - filter_bits)
        self._filter = np.zeros(1 << filter_bits, bool)
        self._filter[hashes >> self._filter_shift] = True
        self._prefilter = np.zeros(PREFILTER_MASK + 1, bool)
        self._prefilter[hashes & PREFILTER_MASK] = True

    def find_tags(self, values: NDArray[Any], stride: int) -> Iterator[int]:
        """Yield the index of each tag whose samples occur in `values`, `stride` apart."""
        if len(values) <= (TAG_LENGTH - 1) * stride:
            return
        hashes = hash_order_codes(values, stride)
        starts = np.flatnonzero(self._prefilter.take(hashes & PREFILTER_MASK))
        starts = starts[self._filter.take(hashes[starts] >> self._filter_shift)]
        # Sorted keys make the binary searches cache-friendly.
        starts = starts[np.argsort(hashes[starts])]
        positions = np.searchsorted(self._hashes, hashes[starts])
        end_positions = np.searchsorted(self._hashes, hashes[starts], side="right")
        is_match = positions < end_positions
        positions, end_positions = positions[is_match], end_positions[is_match]
        windows = normalize_rows(values[starts[is_match, None] + stride * np.arange(TAG_LENGTH)])
        while len(windows):
            candidates = self._tag_indexes[positions]
            correlations = np.einsum("ij,ij->i", windows, self._normalized_tags[candidates])
            yield from candidates[np.abs(correlations) > MIN_CORRELATION].tolist()
            has_more = positions + 1 < end_positions
            positions, end_positions = positions[has_more] + 1, end_positions[has_more]
            windows = windows[has_more]


def normalize_rows(rows: NDArray[Any]) -> NDArray[np.float64]:
    """Return rows of mean 0 and norm 1; NaN for a row that is constant or not finite."""
    result = rows.astype(np.float64)
    result -= result.mean(axis=1, keepdims=True)
    # The squares of arbitrary bytes read as float64 would underflow or overflow.
    result /= np.abs(result).max(axis=1, keepdims=True)
    result /= np.sqrt(np.einsum("ij,ij->i", result, result))[:, None]
    return result


def hash_order_codes(values: NDArray[Any], stride: int) -> NDArray[np.uint32]:
    """Hash each window's code, whose bit 4i + lag - 1 is set if sample i > sample i + lag."""
    count = len(values) - LAGS[-1] * stride
    nibbles = np.zeros(count, np.uint8)
    for lag in reversed(LAGS):
        nibbles += nibbles + (values[:count] > values[lag * stride :][:count]).view(np.uint8)
    pairs = (nibbles[:-stride] + 16 * nibbles[stride:]).astype(np.uint16)
    words = (pairs[: -2 * stride] + 256 * pairs[2 * stride :]).astype(np.uint32)
    hashes = np.zeros(len(values) - (TAG_LENGTH - 1) * stride, np.uint32)
    for index, multiplier in enumerate(WORD_MULTIPLIERS):
        hashes += multiplier * words[4 * index * stride :][: len(hashes)]
    return hashes


def hash_code_variants(tags: NDArray[np.float64]) -> tuple[NDArray[np.uint32], NDArray[np.intp]]:
    """Return (hashes, tag indexes), with both outcomes for each pair that rounding can tie."""
    hashes, indexes = np.zeros(len(tags), np.uint32), np.arange(len(tags))
    tolerances = np.ptp(tags, axis=1) / MIN_LEVEL_COUNT
    bit_weights = (WORD_MULTIPLIERS[:, None] << np.arange(16, dtype=np.uint32)).ravel()
    comparisons = product(range(TAG_LENGTH - LAGS[-1]), LAGS)
    for (sample, lag), weight in zip(comparisons, bit_weights, strict=True):
        differences = (tags[:, sample] - tags[:, sample + lag])[indexes]
        may_tie = (differences > 0) & (differences <= tolerances[indexes])
        hashes = np.concatenate([hashes + weight * (differences > 0), hashes[may_tie]])
        indexes = np.concatenate([indexes, indexes[may_tie]])
    return hashes, indexes
