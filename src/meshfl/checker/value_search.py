"""Finds individual tagged values by their exact float32 bits, in any order.

A float32 has so few bits that large inputs contain some tagged values by chance. The search
therefore estimates the chance rate from the density of the values that it saw, and requires as
many values of one tag as make a coincidence unlikely: one in a sparse log, several in a capture.
"""

import math
from itertools import count
from typing import Any

import numpy as np
from numpy.typing import NDArray

# Expected number of coincidences that is accepted in one file and one encoding.
FALSE_ALARM_RATE = 1e-5
# One value is at best this significant, since a fleet has many tags. It applies only where almost
# no number is a float32 in the range of the tags.
SINGLE_VALUE_FALSE_ALARM_RATE = 5e-3


class ValueIndex:
    def __init__(self, tags: NDArray[np.float64]) -> None:
        # The bits of non-negative floats are ordered like their values.
        bits = np.abs(tags).astype(np.float32).view(np.uint32)
        self.tag_count, self.tag_length = tags.shape
        self.lowest, self.highest = bits.min(axis=1), bits.max(axis=1)
        self.sample_indexes = np.argsort(bits, axis=None)
        self.sorted_bits = bits.ravel()[self.sample_indexes]


class ValueMatches:
    """The matches in one file, under one encoding."""

    def __init__(self, index: ValueIndex, *, is_text: bool) -> None:
        self._index = index
        self._is_text = is_text
        self._pending: list[NDArray[np.uint32]] = []
        self._pending_count = 0
        self._is_matched = np.zeros((index.tag_count, index.tag_length), bool)
        # For each tag, the number of values seen between its minimum and its maximum.
        self._seen_counts = np.zeros(index.tag_count)

    def add_values(self, values: NDArray[np.floating[Any]]) -> None:
        index = self._index
        lowest, highest = index.sorted_bits[[0, -1]].view(np.float32)
        rounded = np.abs(values).astype(np.float32, copy=False)
        values = np.abs(values[(rounded >= lowest) & (rounded <= highest)])
        rounded = values.astype(np.float32)
        is_float32 = rounded == values
        if self._is_text:
            is_float32 |= rounded.astype(str).astype(float) == values
            # Times and durations are often printed to the millisecond; such numbers are too common.
            is_float32 &= values.round(3) != values
        bits = np.sort(rounded[is_float32].view(np.uint32))
        self._pending.append(bits[np.diff(bits, prepend=-1) != 0])
        self._pending_count += len(self._pending[-1])
        # A lookup visits the whole index, so it waits for as many values.
        if self._pending_count >= len(index.sorted_bits):
            self._look_up_pending()

    def _look_up_pending(self) -> None:
        if not self._pending_count:
            return
        index, bits = self._index, np.sort(np.concatenate(self._pending))
        self._pending, self._pending_count = [], 0
        positions = np.searchsorted(bits, index.sorted_bits).clip(max=len(bits) - 1)
        self._is_matched.flat[index.sample_indexes[bits[positions] == index.sorted_bits]] = True
        self._seen_counts += np.searchsorted(bits, index.highest, side="right")
        self._seen_counts -= np.searchsorted(bits, index.lowest)

    def find_tags(self) -> dict[int, int]:
        """Return the number of matched values of each tag that has more than chance explains."""
        self._look_up_pending()
        index = self._index
        chance_counts = index.tag_length * self._seen_counts / (index.highest - index.lowest + 1)
        required_count = next(
            match_count
            for match_count in count(1)
            if (chance_counts**match_count).sum() / math.factorial(match_count) < FALSE_ALARM_RATE
        )
        if self._is_text and chance_counts.sum() < SINGLE_VALUE_FALSE_ALARM_RATE:
            required_count = 1
        match_counts = self._is_matched.sum(axis=1)
        tag_indexes = np.flatnonzero(match_counts >= required_count)
        return dict(zip(tag_indexes.tolist(), match_counts[tag_indexes].tolist(), strict=True))
