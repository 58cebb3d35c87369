"""Turns the attendance of a collect wave into the next epoch's member table, joiners and counts."""

from collections.abc import Mapping

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.membership.member_counts import Attendance, MemberCounter
from meshfl.membership.table_updates import group_by_label, update_table
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.records import ClusterEntry, Epoch, decode_indexes, encode_indexes


def plan_members(
    head: Epoch, attendance: Attendance, counter: MemberCounter
) -> tuple[tuple[ClusterEntry, ...], bytes]:
    """Return the cluster entries and the member table of the epoch after `head`."""
    roster, clusters = attendance.devices, range(len(head.record.clusters))
    listed = [decode_indexes(entry.joiners) for entry in head.record.clusters]
    heard = {i: listed[i] & attendance.heard | _get_set(attendance.roll_calls, i) for i in clusters}
    table = update_table(head, roster, heard)
    old_groups, groups = group_by_label(head.member_table), group_by_label(table)
    leavers = {}
    for index in clusters:
        reported = _get_set(attendance.leavers, index) | (listed[index] - roster)
        # A labeled device leaves with its label, which may change later than its report.
        leavers[index] = (reported | _get_set(old_groups, index)) - _get_set(groups, index)
    member_counts = counter.count_members(head, attendance._replace(leavers=leavers))
    # A device is a joiner of one cluster only, until it has voted as a confirmed member.
    waiting = [(joiners - attendance.heard) & roster for joiners in listed]
    all_joiners = BitMap().union(*waiting)
    removed = head.roster - roster
    entries = []
    for index, entry in enumerate(head.record.clusters):
        answered_count = attendance.answered_counts.get(index, 0)
        known_count = len(_get_set(groups, index) | waiting[index])
        upper_bound = known_count + len(_get_set(groups, UNKNOWN))
        # Devices that leave the roster may have answered. They count for the majority only.
        removed_count = len(removed & (_get_set(old_groups, index) | listed[index]))
        unlabeled_count = len(removed & _get_set(old_groups, UNKNOWN) if old_groups else removed)
        remaining_count = answered_count - removed_count - unlabeled_count
        member_count = min(upper_bound, max(known_count, remaining_count, member_counts[index]))
        previous_count = max(entry.member_count, member_count + removed_count)
        asking = (_get_set(attendance.joiners, index) & roster) - all_joiners
        all_joiners |= asking
        entries.append(
            replace(
                entry,
                member_count=member_count,
                uncertain_count=0,
                previous_count=previous_count if previous_count > member_count else 0,
                answered_count=answered_count,
                joining_count=len(asking),
                joiners=encode_indexes(waiting[index] | asking),
            )
        )
    return tuple(entries), table


def count_serving_members(epoch: Epoch) -> list[int]:
    """Return each cluster's member count for clients.

    The devices in `joining_count` serve from this epoch on, although the record's `member_count`
    has a mover in its former cluster until the next.
    """
    groups, entries = group_by_label(epoch.member_table), epoch.record.clusters
    movers = BitMap()
    for entry in entries:
        # A joiner of an earlier epoch is silent, and may still hold its former cluster.
        if entry.joining_count == len(joiners := decode_indexes(entry.joiners)):
            movers |= joiners
    return [
        entry.max_member_count - len(movers & _get_set(groups, index))
        for index, entry in enumerate(entries)
    ]


def _get_set(sets: Mapping[int, AbstractBitMap], key: int) -> AbstractBitMap:
    return sets.get(key, BitMap())
