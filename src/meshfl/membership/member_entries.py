"""Turns a collect wave's attendance into the next member table, joiners, learners and counts.

A cluster's count is the number of its labels and joiners. After an upgrade, it
also includes unlabeled devices: the rest of its previous count, as far as any are left.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.quorum import NO_DEVICES
from meshfl.membership.locks import admits_members
from meshfl.membership.table_updates import group_by_label, select_unlabeled, update_table
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.member_table import FORMER_MEMBER_OFFSET, SELF_ASSIGNED, UNCOUNTED, UNKNOWN
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Epoch, Version

EXEMPT_LEARNER_LEVEL = 2


class Attendance(NamedTuple):
    """The result of one collect wave. Mappings are by cluster index, without empty values."""

    # All devices that may be members of a cluster, and those that answered as members of one.
    devices: AbstractBitMap
    heard: AbstractBitMap
    answered_counts: Mapping[int, int]
    # The devices that ask to join.
    joiners: Mapping[int, AbstractBitMap] = {}
    # The unlabeled members that report their cluster.
    reported: Mapping[int, AbstractBitMap] = {}
    # Those that ask to join or report, and may have no signature.
    provisional: Mapping[int, AbstractBitMap] = {}
    # The new devices that the roster cannot admit yet. They may be learners.
    unadmitted: AbstractBitMap = NO_DEVICES


def plan_members(
    head: Epoch, attendance: Attendance, policy: Policy
) -> tuple[tuple[ClusterEntry, ...], bytes]:
    """Return the cluster entries and the member table of the epoch after `head`."""
    roster, clusters = attendance.devices, range(len(head.record.clusters))
    listed = [decode_indexes(entry.joiners) for entry in head.record.clusters]
    heard = {i: listed[i] & attendance.heard | _get_set(attendance.reported, i) for i in clusters}
    # A learner that was a provisional member keeps that label until it has voted as a learner.
    heard_learners = BitMap().union(*head.learners.values()) & attendance.heard
    table = update_table(head, roster, {**heard, UNCOUNTED: heard_learners | _list_uncounted(head)})
    old_groups, groups = group_by_label(head.member_table), group_by_label(table)
    # A device stays a joiner until it has voted as a confirmed member.
    waiting = [(joiners - attendance.heard) & roster for joiners in listed]
    removed, unlabeled = head.roster - roster, select_unlabeled(table)
    # A member that reports its cluster without a signature is provisional, and asks for nothing.
    defaulting = {i: _get_set(attendance.provisional, i) for i in clusters}
    requests = {i: defaulting[i] - _get_set(attendance.reported, i) for i in clusters}
    entries = []
    for index, entry in enumerate(head.record.clusters):
        answered_count = attendance.answered_counts.get(index, 0)
        former_members = _get_set(old_groups, index) | listed[index]
        known = former_members | _get_set(attendance.reported, index)
        # The first survey of release 0.5 may have counted fewer than answer.
        unlabeled_count = max(count_unlabeled_members(entry, known), answered_count - len(known))
        unlabeled_count = min(unlabeled_count, len(unlabeled))
        member_count = len(_get_set(groups, index) | waiting[index]) + unlabeled_count
        # Devices that leave the roster may have answered. They count for the majority only.
        removed_count = len(removed & former_members)
        previous_count = max(entry.member_count, member_count + removed_count)
        entries.append(
            replace(
                entry,
                member_count=member_count,
                uncertain_count=0,
                previous_count=previous_count if previous_count > member_count else 0,
                answered_count=answered_count,
                joiners=encode_indexes(waiting[index]),
                provisional=encode_indexes(
                    decode_indexes(entry.provisional) | (defaulting[index] - requests[index])
                ),
            )
        )
    attendance = attendance._replace(provisional=requests)
    entries = _admit_joiners(entries, attendance, groups, policy)
    return _admit_learners(entries, attendance, groups, head), table


def _list_uncounted(head: Epoch) -> AbstractBitMap:
    """Return the UNKNOWN devices that a first partition of release 0.3 did not count."""
    if not (head.record.unsurveyed and head.member_table) or head.record.ancestor_count != 1:
        return BitMap()
    return decode_indexes(head.record.unsurveyed)


def count_unlabeled_members(entry: ClusterEntry, known: AbstractBitMap) -> int:
    """Return how many members `entry` counts besides the `known` ones and its joiners."""
    return max(0, entry.max_member_count - len(known | decode_indexes(entry.joiners)))


def _admit_joiners(
    entries: Sequence[ClusterEntry],
    attendance: Attendance,
    groups: Mapping[int, AbstractBitMap],
    policy: Policy,
) -> list[ClusterEntry]:
    """A device is a joiner of one cluster only. `groups` holds the devices with each label."""
    unlisted, admitting = attendance.devices - _list_joiners(entries), []
    unlabeled = _get_set(groups, SELF_ASSIGNED) | _get_set(groups, UNKNOWN)
    for index, entry in enumerate(entries):
        # These may be members that return, so no lock excludes them.
        returning = unlabeled | _get_set(groups, FORMER_MEMBER_OFFSET + index)
        provisional = decode_indexes(entry.provisional)
        admitted = (_list_requests(attendance, index) & unlisted) - provisional
        if not admits_members(entry, policy):
            admitted &= returning
        unlisted -= admitted
        # A request with a signature confirms a provisional member.
        provisional = (provisional | admitted - returning) - _get_set(attendance.joiners, index)
        admitting.append(
            replace(
                entry,
                joining_count=len(admitted),
                joiners=encode_indexes(decode_indexes(entry.joiners) | admitted),
                provisional=encode_indexes(provisional & attendance.devices),
            )
        )
    return admitting


def _admit_learners(
    entries: Sequence[ClusterEntry],
    attendance: Attendance,
    groups: Mapping[int, AbstractBitMap],
    head: Epoch,
) -> tuple[ClusterEntry, ...]:
    """Grant the remaining requests of the devices that are no members, or provisional ones."""
    labels = *range(FORMER_MEMBER_OFFSET, SELF_ASSIGNED), UNCOUNTED
    uncounted = (groups[label] for label in labels if label in groups)
    listed = (decode_indexes(devices) for e in entries for devices in (e.learners, e.provisional))
    unassigned = BitMap().union(*uncounted, *listed) & attendance.devices | attendance.unadmitted
    unassigned -= _list_joiners(entries)
    admitted = []
    for index in range(len(entries)):
        admitted.append(unassigned & _list_requests(attendance, index))
        unassigned -= admitted[index]
    moved, result = _list_joiners(entries).union(*admitted), []
    for entry, added in zip(entries, admitted, strict=True):
        provisional = decode_indexes(entry.provisional) - (moved - decode_indexes(entry.joiners))
        learners = unassigned & decode_indexes(entry.learners) | added
        entry = replace(entry, provisional=encode_indexes(provisional))
        result.append(set_learners(entry, learners, head))
    return tuple(result)


def set_learners(entry: ClusterEntry, learners: AbstractBitMap, head: Epoch) -> ClusterEntry:
    """Return `entry` with `learners`, for the epoch after `head`.

    A device that is UNCOUNTED in `head` has served no version since `meshfl init` or `recover`.
    """
    added = learners - decode_indexes(entry.learners)
    has_mover = any(head.get_label(index) != UNCOUNTED for index in added)
    floor = head.number if has_mover else entry.learner_floor if learners else 0
    return replace(entry, learners=encode_indexes(learners), learner_floor=floor)


def select_exempt_learners(head: Epoch, entries: Sequence[ClusterEntry]) -> bytes:
    """Return EpochRecord.exempt_learners for the epoch with `entries`, which follows `head`.

    A mover raises the floor of its new cluster, which is no bound on the other learners' versions.
    """
    if head.record.level < EXEMPT_LEARNER_LEVEL:
        return b""

    def may_serve_head(index: int, version: Version) -> bool:
        label = head.get_learner_label(index)
        if label is not None and label == head.cluster_indexes.get(version.cluster_id):
            return head.get_learner_floor(index, label) <= version.version
        return head.get_label(index) == UNCOUNTED

    return encode_indexes(
        index
        for entry in entries
        if entry.learner_floor > entry.head.version
        for index in decode_indexes(entry.learners)
        if may_serve_head(index, entry.head)
    )


def count_serving_members(epoch: Epoch) -> list[int]:
    """Return each cluster's count of members and learners, for clients.

    The devices in `joining_count` serve from this epoch on, although the record's `member_count`
    has a mover in its former cluster until the next.
    """
    groups, entries = group_by_label(epoch.member_table), epoch.record.clusters
    movers = BitMap().union(*epoch.learners.values())
    for entry in entries:
        # A joiner of an earlier epoch is silent, and may still hold its former cluster.
        if entry.joining_count == len(joiners := decode_indexes(entry.joiners)):
            movers |= joiners
    return [
        entry.max_member_count
        + len(_get_set(epoch.learners, index))
        - len(movers & _get_set(groups, index))
        for index, entry in enumerate(entries)
    ]


def _list_joiners(entries: Sequence[ClusterEntry]) -> BitMap:
    return BitMap().union(*(decode_indexes(entry.joiners) for entry in entries))


def _list_requests(attendance: Attendance, index: int) -> AbstractBitMap:
    return _get_set(attendance.joiners, index) | _get_set(attendance.provisional, index)


def _get_set(sets: Mapping[int, AbstractBitMap], key: int) -> AbstractBitMap:
    return sets.get(key, BitMap())
