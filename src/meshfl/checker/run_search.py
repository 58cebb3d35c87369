"""Finds whole tags after any affine rescaling and rounding.

Rescaling preserves the order of values. A window's order code holds the results of comparing each
value with its next two. The code is looked up in a table of the tags' codes, and a candidate is
confirmed by its correlation, so the cost barely depends on the number of tags.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshfl.synthetic.tags import TAG_LENGTH

# A tag is found if rounding left at least this many levels between its minimum and its maximum.
MIN_LEVEL_COUNT = 32
# An unrelated window reaches this correlation with a probability of about 3e-20.
MIN_CORRELATION = 0.999
BUCKET_BITS = 23
HASH_MULTIPLIER = np.uint32(0x9E3779B1)
CODE_MASK = np.uint32((1 << 2 * (TAG_LENGTH - 2)) - 1)


class RunIndex:
    def __init__(self, tags: NDArray[np.float64]) -> None:
        """`tags` is indexed by [tag, sample]."""
        self._normalized_tags = normalize_rows(tags)
        variants = [list_code_variants(sign * tags) for sign in (1, -1)]
        buckets = hash_codes(np.concatenate([codes for codes, _ in variants]))
        order = np.argsort(buckets)
        self._buckets = buckets[order]
        self._tag_indexes = np.concatenate([indexes for _, indexes in variants])[order]
        self._is_occupied = np.zeros(1 << BUCKET_BITS, bool)
        self._is_occupied[buckets] = True

    def find_tags(self, values: NDArray[Any], stride: int) -> Iterator[int]:
        """Yield the index of each tag whose samples occur in `values`, `stride` apart."""
        if len(values) <= (TAG_LENGTH - 1) * stride:
            return
        buckets = hash_codes(compute_order_codes(values, stride))
        starts = np.flatnonzero(self._is_occupied.take(buckets))
        # Sorted keys make the binary searches cache-friendly.
        starts = starts[np.argsort(buckets[starts])]
        positions = np.searchsorted(self._buckets, buckets[starts])
        end_positions = np.searchsorted(self._buckets, buckets[starts], side="right")
        windows = normalize_rows(values[starts[:, None] + stride * np.arange(TAG_LENGTH)])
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


def hash_codes(codes: NDArray[np.uint32]) -> NDArray[np.uint32]:
    return (codes * HASH_MULTIPLIER) >> np.uint32(32 - BUCKET_BITS)


def compute_order_codes(values: NDArray[Any], stride: int) -> NDArray[np.uint32]:
    """Return each window's code, whose bit 2i + lag - 1 is set if sample i > sample i + lag."""
    first = values[: -2 * stride]
    # The zero padding lets four doublings cover 16 samples, of which the mask keeps 14.
    codes = np.zeros(len(values), np.uint32)
    next_bits = (first > values[stride:-stride]).view(np.uint8)
    codes[: len(first)] = next_bits + 2 * (first > values[2 * stride :]).view(np.uint8)
    for width in (1, 2, 4, 8):
        codes = codes[: -width * stride] | codes[width * stride :] << np.uint32(2 * width)
    return codes & CODE_MASK


def list_code_variants(tags: NDArray[np.float64]) -> tuple[NDArray[np.uint32], NDArray[np.intp]]:
    """Return (codes, tag indexes), with both outcomes for each pair that rounding can tie."""
    codes, indexes = np.zeros(len(tags), np.uint32), np.arange(len(tags))
    tolerances = np.ptp(tags, axis=1) / MIN_LEVEL_COUNT
    for bit in range(2 * (TAG_LENGTH - 2)):
        differences = (tags[:, bit // 2] - tags[:, bit // 2 + bit % 2 + 1])[indexes]
        may_tie = (differences > 0) & (differences <= tolerances[indexes])
        ordered_codes = codes | (differences > 0).astype(np.uint32) << np.uint32(bit)
        codes = np.concatenate([ordered_codes, codes[may_tie]])
        indexes = np.concatenate([indexes, indexes[may_tie]])
    return codes, indexes
