"""Each cluster's member count, which falls only against evidence.

These bounds hold while the member table lacks the cluster of a silent device.
A count rises before a device joins (see meshfl.membership.membership), and falls after one reports
leaving. Otherwise it falls only to an upper bound on the members that can exist:

1. those that answered, plus every silent device of the fleet;
2. those that were not heard as members of another cluster. This needs a roll call, in which the
   members send their device indexes. It serves a small cluster in a large fleet, where churn keeps
   the first bound high.

Both bounds fall when a device is revoked.
"""

from collections.abc import Mapping
from typing import NamedTuple

from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.majority import count_required_members
from meshfl.membership.table_updates import compute_roll_call_count, select_labeled
from meshfl.protocol.member_table import UNCOUNTED, UNKNOWN
from meshfl.protocol.records import NO_EPOCH, Epoch, decode_indexes

# A roll call costs up to 2 bytes per member at the busiest relay, so it is held only where it
# could end a pause, or lower a small cluster's count by over this share.
MIN_ROLL_CALL_GAIN = 1 / 8


class Attendance(NamedTuple):
    """The result of one collect wave. Mappings are by cluster index, without empty values."""

    # All devices that may be members of a cluster, and those that answered as members of one.
    devices: AbstractBitMap
    heard: AbstractBitMap
    answered_counts: Mapping[int, int]
    # The members that left with the head, and the devices that ask to join.
    leavers: Mapping[int, AbstractBitMap]
    joiners: Mapping[int, AbstractBitMap]
    # The members among `heard`, for each cluster with a roll call.
    roll_calls: Mapping[int, AbstractBitMap]
    # Those that ask to join, and may have no signature.
    provisional: Mapping[int, AbstractBitMap] = {}


class MemberCounter:
    def __init__(self, has_field_links: bool = False) -> None:
        self._has_field_links = has_field_links
        self._head = NO_EPOCH
        self._roll_call_mask = 0
        # For clusters with absent members: the possible members not heard since those went absent.
        self._unheard: dict[int, AbstractBitMap] = {}
        # For clusters with a roll call: the devices that may be members.
        self._possible_members: dict[int, AbstractBitMap] = {}
        # After a partition of release 0.3: the devices that are silent since before its survey, and
        # by cluster index the most members among them.
        self._unsurveyed = BitMap()
        self._carried_counts: dict[int, int] = {}

    def get_roll_call_mask(self, head: Epoch) -> int:
        """Return the clusters that need a roll call in the collect wave after `head`."""
        return self._roll_call_mask if self._is_continuous(head) else 0

    def count_members(self, head: Epoch, attendance: Attendance) -> list[int]:
        """Return an upper bound on the members of each cluster of `head`."""
        devices, heard, answered_counts, leavers, joiners, roll_calls, _ = attendance
        roll_call_mask, table = self.get_roll_call_mask(head), head.member_table
        silent, all_listed = BitMap(devices) - heard, BitMap(head.joiner_labels)
        self._follow_head(head)
        self._unsurveyed &= silent - all_listed
        previously_possible, self._possible_members = self._possible_members, {}
        unlabeled = select_labeled(table, UNKNOWN) if table else devices
        uncounted = select_labeled(table, UNCOUNTED) - all_listed
        # The sums may include a device that leaves the roster, even if its vote was lost.
        silent_count = len((devices | head.roster) - uncounted) - sum(answered_counts.values())
        member_counts, counted_silent = [], silent - uncounted
        for index, entry in enumerate(head.record.clusters):
            answered_count, listed = answered_counts.get(index, 0), decode_indexes(entry.joiners)
            known = select_labeled(table, index) | listed
            excluded_count = len(counted_silent) - self._bound_members_among(counted_silent, index)
            # A joiner may have lost its vote, but not its sum for another cluster.
            joiner_count = silent.intersection_cardinality(all_listed & known)
            upper_bound = min(
                entry.max_member_count - len(leavers.get(index, ())),
                answered_count + silent_count - excluded_count + joiner_count,
            )
            absent = silent & (unlabeled | known)
            if roll_call_mask >> index & 1:
                possible = self._possible_members[index] = (
                    absent & (previously_possible.get(index, absent) | known)
                    | roll_calls.get(index, BitMap())
                    | joiners.get(index, BitMap())
                )
                upper_bound = min(upper_bound, self._bound_members_among(possible, index))
            member_counts.append(upper_bound)
            self._plan_roll_call(index, answered_count, len(known), upper_bound, absent)
        return member_counts

    def _follow_head(self, head: Epoch) -> None:
        if not self._is_continuous(head):
            self._unheard, self._possible_members, self._unsurveyed = {}, {}, BitMap()
        self._head, self._roll_call_mask = head, 0
        # A partition of release 0.2 has no member table, and only estimates.
        if head.record.unsurveyed and (table := head.member_table):
            self._unsurveyed = BitMap(decode_indexes(head.record.unsurveyed))
            for index, entry in enumerate(head.record.clusters):
                possible = select_labeled(table, index) | select_labeled(table, UNKNOWN)
                surveyed_count = len(possible - self._unsurveyed)
                self._carried_counts[index] = entry.max_member_count - surveyed_count

    def _bound_members_among(self, devices: AbstractBitMap, cluster_index: int) -> int:
        carried_count = self._carried_counts.get(cluster_index, 0)
        return min(len(devices), len(devices - self._unsurveyed) + max(0, carried_count))

    def _plan_roll_call(
        self,
        index: int,
        answered_count: int,
        known_count: int,
        upper_bound: int,
        absent: AbstractBitMap,
    ) -> None:
        """`absent` holds the silent devices that may be members of cluster `index`."""
        is_paused = answered_count < count_required_members(upper_bound)
        is_small = answered_count <= compute_roll_call_count(self._head, self._has_field_links)

        def is_useful(absent_count: int) -> bool:
            lowest_count = max(known_count, answered_count + absent_count)
            if is_paused and answered_count >= count_required_members(lowest_count):
                return True
            return is_small and lowest_count < (1 - MIN_ROLL_CALL_GAIN) * upper_bound

        unheard = absent & self._unheard.pop(index, absent)
        if is_useful(0):
            self._unheard[index] = unheard
            self._roll_call_mask |= is_useful(self._bound_members_among(unheard, index)) << index

    def _is_continuous(self, head: Epoch) -> bool:
        """Return whether this counter has seen every move since its last count."""
        is_adjacent = self._head.hash in (head.hash, head.record.parent_hash)
        return is_adjacent and head.record.partition_hash == self._head.record.partition_hash
