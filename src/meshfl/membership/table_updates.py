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
    SELF_ASSIGNED,
    UNCOUNTED,
    UNKNOWN,
    find_indexes,
    list_indexes,
    resize_table,
)
from meshfl.protocol.records import Epoch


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


def select_unlabeled(table: bytes) -> FrozenBitMap:
    """Return the devices that a cluster may count, although `table` does not name it."""
    return select_labeled(table, SELF_ASSIGNED) | select_labeled(table, UNKNOWN)


def update_table(
    head: Epoch, roster: AbstractBitMap, heard_members: Mapping[int, AbstractBitMap]
) -> bytes:
    """Return the table of `head` with `heard_members`, by label, for the next `roster`."""
    length = max(len(head.member_table), head.roster.max() + 1, roster.max() + 1)
    labels = resize_table(head.member_table, length)
    if head.partition and not head.member_table:
        labels[list_indexes(head.roster)] = UNKNOWN
    for label, members in heard_members.items():
        labels[list_indexes(members & roster)] = label
    labels[list_indexes(head.roster - roster)] = UNCOUNTED
    return head.member_table if (table := labels.tobytes()) == head.member_table else table


def repartition_table(
    table: bytes,
    successors: Sequence[int],
    surveyed: AbstractBitMap,
    identified: Mapping[int, AbstractBitMap],
) -> bytes:
    """Return `table` for a new partition, in which the `surveyed` devices have chosen.

    `identified` holds them by label. Any other member moves
    from cluster index i to `successors[i]`.
    """
    new_labels = np.full(UNKNOWN + 1, UNCOUNTED, np.uint8)
    new_labels[[SELF_ASSIGNED, UNKNOWN]] = SELF_ASSIGNED, UNKNOWN
    for offset in (0, FORMER_MEMBER_OFFSET):
        new_labels[offset : offset + len(successors)] = np.add(successors, offset)
    labels = new_labels[np.frombuffer(table, np.uint8)]
    for cluster_index, members in identified.items():
        labels[list_indexes(members & surveyed)] = cluster_index
    return labels.tobytes()
