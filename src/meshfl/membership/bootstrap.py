"""A large or radio fleet's first partition, which a collect wave counts instead of a choice wave.

No count is too low, since a SELF_ASSIGNED device is a member of no count. For example, epoch 1 has
100 such devices and estimated counts. They train, and 90 ask to join with their votes. Epoch 2 has
the first versions and counts exactly those 90. The other 10 are learners until they join.
"""

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.partition import decode_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.membership.member_entries import Attendance, list_requests
from meshfl.membership.membership import is_count_deferred
from meshfl.membership.table_updates import select_labeled, update_table
from meshfl.protocol.member_table import SELF_ASSIGNED
from meshfl.protocol.records import ClusterEntry, Epoch, Version, encode_indexes


def has_first_choice_wave(head: Epoch, has_field_links: bool) -> bool:
    """Return whether a choice wave counts the first partition, which then needs no estimates.

    Only then does a member that is cut off after epoch 1 count toward its cluster's majority. On
    field links, or in a large fleet, the wave would delay the first models too much.
    """
    return not (has_field_links or is_count_deferred(head))


def add_first_partition(
    record: ProposeRecord,
    head: Epoch,
    partition: bytes,
    surveyed: AbstractBitMap,
    missing_count: int,
) -> ProposeRecord:
    """`missing_count` of the `surveyed` devices have no signature, and so the largest cluster."""
    rule = decode_partition(partition)
    counts = list(rule.member_counts)
    counts[counts.index(max(counts))] += missing_count
    return replace(
        record,
        partition=partition,
        clusters=tuple(map(ClusterEntry, map(Version, rule.cluster_ids), counts)),
        unsurveyed=b"",
        member_table=update_table(head, record.roster, {SELF_ASSIGNED: surveyed}),
    )


def plan_first_members(
    head: Epoch, attendance: Attendance
) -> tuple[tuple[ClusterEntry, ...], bytes]:
    """Return the cluster entries and the member table after the bootstrapping `head`."""
    roster, entries = attendance.devices, head.record.clusters
    requests = {index: list_requests(attendance, index) & roster for index in range(len(entries))}
    requesting = BitMap().union(*requests.values())
    # After a blackout, most devices may answer before they have their signatures.
    is_counting = not is_count_deferred(head) and 2 * len(requesting) > len(roster)
    table = update_table(head, roster, requests if is_counting else {SELF_ASSIGNED: requesting})
    planned = []
    for index, entry in enumerate(entries):
        entry = replace(entry, answered_count=attendance.answered_counts.get(index, 0))
        if is_counting:
            members = select_labeled(table, index)
            entry = replace(
                entry,
                member_count=len(members),
                previous_count=entry.member_count if entry.member_count > len(members) else 0,
                provisional=encode_indexes(members - attendance.joiners.get(index, BitMap())),
            )
        planned.append(entry)
    return tuple(planned), table
