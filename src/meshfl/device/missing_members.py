"""Tells from a census whether the members that a paused cluster lacked have returned.

For example, 9 of a cluster's 20 members were counted in the last round, and a census then finds 2
of the other 11. A round is worth repeating now, however small their share of the roster is.

A device is a reason for at most two rounds until it has been counted: the one that confirms it, and
the one in which it trains. So a device that answers only censuses causes no series of rounds.
"""

from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.majority import count_required_members, lacks_majority
from meshfl.consensus.quorum import NO_DEVICES
from meshfl.membership.table_updates import group_by_label, select_unlabeled
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.records import Epoch


class MissingMembers:
    def __init__(self) -> None:
        # For each paused cluster, how many members it lacks, and the devices that may be those.
        self._shortfalls: list[tuple[int, AbstractBitMap]] = []
        # The uncounted devices that have caused at least one round, and two.
        self._tried_once, self._tried_twice = BitMap(), BitMap()

    def add_epoch(self, epoch: Epoch, confirmed: AbstractBitMap) -> list[int]:
        """Return how many members each paused cluster lacks. `confirmed` voted in its collect."""
        self._tried_once -= confirmed
        self._tried_twice -= confirmed
        self._shortfalls = []
        for index, entry in enumerate(epoch.record.clusters):
            if lacks_majority(entry):
                labeled = group_by_label(epoch.member_table).get(index, NO_DEVICES)
                members = labeled | decode_indexes(entry.joiners)
                members |= (
                    select_unlabeled(epoch.member_table) if epoch.member_table else epoch.roster
                )
                count = count_required_members(entry.majority_base_count) - (
                    entry.answered_count or 0
                )
                self._shortfalls.append((count, members - confirmed - self._tried_twice))
        return [count for count, _ in self._shortfalls]

    def take_restoration(self, present: AbstractBitMap) -> bool:
        """Return whether `present` restores a paused cluster's majority, once per epoch."""
        for count, members in self._shortfalls:
            if len(returned := members & present) >= count:
                self._tried_twice |= self._tried_once & returned
                self._tried_once |= returned
                self._shortfalls = []
                return True
        return False
