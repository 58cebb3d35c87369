"""The boots that a record names; meshfl.consensus.boots has the rules."""

from collections.abc import Mapping
from typing import NamedTuple

from pyroaring import AbstractBitMap, FrozenBitMap

# A node's number, and the incarnation of its devices.
BootKey = tuple[int, int]


class NodeBoot(NamedTuple):
    """One process of a node."""

    node_number: int
    nonce: int
    needs_name: bool
    # All that the process has started so far. The host adds to it.
    device_indexes: AbstractBitMap = FrozenBitMap()


class NamedBoot(NamedTuple):
    nonce: int
    # The first epoch that named it.
    epoch_number: int


NamedBoots = Mapping[BootKey, NamedBoot]
