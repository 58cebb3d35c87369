"""How the proposer derives the next epoch's member table; see meshfl.protocol.member_table.

A label changes only after its device has voted as a confirmed member of the new cluster. So a
device that is cut off during a move stays counted in the cluster that it still holds.
"""

from collections.abc import Mapping, Sequence
from functools import lru_cache

import numpy as np
from pyroaring import AbstractBitMap, FrozenBitMap

from meshfl.protocol.member_table import (
    FORMER_MEMBER_OFFSET,
    UNCOUNTED,
    UNKNOWN,
    find_indexes,
    list_indexes,
    resize_table,
)
from meshfl.protocol.records import Epoch

# One epoch's roll call fills this many labels, or more if that would take over 16 epochs. A
# proposal then grows by about 12 kB.
MIN_ROLL_CALL_COUNT = 32_768
MAX_ROLL_CALL_EPOCH_COUNT = 16
# On field links, it fills this many. Every device forwards them, in about 0.4 kB.
FIELD_ROLL_CALL_COUNT = 1024


@lru_cache(maxsize=2)
def group_by_label(table: bytes) -> Mapping[int, FrozenBitMap]:
    """Return the devices with each label that occurs in `table`."""
    labels = np.frombuffer(table, np.uint8)
    return {
        label: FrozenBitMap(find_indexes(labels == label))
        for label in np.flatnonzero(np.bincount(labels)).tolist()
    }


def select_labeled(table: bytes, label: int) -> FrozenBitMap:
    return group_by_label(table).get(label, FrozenBitMap())


def compute_roll_call_count(head: Epoch, has_field_links: bool) -> int:
    if has_field_links:
        return FIELD_ROLL_CALL_COUNT
    return max(MIN_ROLL_CALL_COUNT, len(head.member_table) // MAX_ROLL_CALL_EPOCH_COUNT)


def choose_roll_call_range(head: Epoch, has_field_links: bool) -> tuple[int, int] | None:
    """Return EpochOptions.roll_call_range. It rotates, so that silent devices block no others."""
    if not (unknown := select_labeled(head.member_table, UNKNOWN)):
        return None
    count = compute_roll_call_count(head, has_field_links)
    first_ranks = range(0, len(unknown), count)
    first_rank = first_ranks[head.number % len(first_ranks)]
    return unknown[first_rank], unknown[min(first_rank + count, len(unknown)) - 1] + 1


def update_table(
    head: Epoch, roster: AbstractBitMap, heard_members: Mapping[int, AbstractBitMap]
) -> bytes:
    """Return the table of `head` with `heard_members`, by cluster index, for the next `roster`."""
    length = max(len(head.member_table), head.roster.max() + 1, roster.max() + 1)
    labels = resize_table(head.member_table, length)
    if not head.member_table:
        labels[list_indexes(head.roster)] = UNKNOWN
    for cluster_index, members in heard_members.items():
        labels[list_indexes(members & roster)] = cluster_index
    labels[list_indexes(head.roster - roster)] = UNCOUNTED
    return head.member_table if (table := labels.tobytes()) == head.member_table else table


def repartition_table(
    table: bytes,
    successors: Sequence[int],
    surveyed: AbstractBitMap,
    identified: Mapping[int, AbstractBitMap],
) -> bytes:
    """Return `table` for a new partition, in which the `surveyed` devices have chosen.

    `identified` holds, by cluster index, those that named themselves. Any other member moves
    from cluster index i to `successors[i]`.
    """
    new_labels = np.full(UNKNOWN + 1, UNCOUNTED, np.uint8)
    new_labels[UNKNOWN] = UNKNOWN if successors else UNCOUNTED
    for offset in (0, FORMER_MEMBER_OFFSET):
        new_labels[offset : offset + len(successors)] = np.add(successors, offset)
    labels = new_labels[np.frombuffer(table, np.uint8)]
    labels[list_indexes(surveyed)] = UNKNOWN
    for cluster_index, members in identified.items():
        labels[list_indexes(members & surveyed)] = cluster_index
    return labels.tobytes()
