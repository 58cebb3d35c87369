"""Corrects the identifiers of a planned partition, once the devices have chosen their clusters.

A survey has no memberships, so the plan infers them from the former landmarks. That fails for a
cluster whose signatures have all drifted.
"""

from collections.abc import Container, Mapping
from itertools import count

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.clustering.partition import decode_record, inherit_numbers


def correct_identifiers(
    planned: bytes,
    previous: bytes,
    move_counts: Mapping[tuple[int, int], int],
    locked_indexes: Container[int],
) -> bytes | None:
    """Return `planned` with other identifiers, or None if it has the right ones.

    `move_counts` holds the devices by their cluster indexes in `previous` and in `planned`.
    An inherited identifier is right if no former cluster supplies more members than its own, or if
    that is one of the `locked_indexes` of `previous`.
    """
    old, new = decode_record(previous), decode_record(planned)
    columns = range(len(new.cluster_numbers))
    overlaps = np.zeros((len(old.cluster_numbers), len(columns)))
    for move, device_count in move_counts.items():
        overlaps[move] = device_count
    if not overlaps.any():
        return None
    numbers, remaining = {}, overlaps.copy()
    for row, number in enumerate(old.cluster_numbers):
        if number in new.cluster_numbers:
            column = new.cluster_numbers.index(number)
            if row in locked_indexes or overlaps[row, column] == overlaps[:, column].max():
                numbers[column], remaining[row] = number, 0
    numbers = inherit_numbers(remaining, old.cluster_numbers) | numbers
    unused_numbers = count(old.next_number)
    corrected = tuple(numbers[c] if c in numbers else next(unused_numbers) for c in columns)
    if corrected == new.cluster_numbers:
        return None
    return msgpack.encode(replace(new, cluster_numbers=corrected, next_number=next(unused_numbers)))
