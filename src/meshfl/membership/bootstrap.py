"""Counts a fleet's first partition from its survey, so that the first models need no choice wave.

Every surveyed device is counted from epoch 1 on, in the cluster that its surveyed signature
selects. For example, epoch 1 has 100 SELF_ASSIGNED devices, and counts 60 and 40. If 20 of the 40
are then cut off, their cluster pauses. The labels follow; see meshfl.membership.deferred_labels.
"""

from msgspec.structs import replace
from pyroaring import AbstractBitMap

from meshfl.clustering.assignment import count_assignments
from meshfl.clustering.partition import decode_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.membership import deferred_labels
from meshfl.membership.table_updates import update_table
from meshfl.membership.wire.reports import Survey
from meshfl.protocol.member_table import SELF_ASSIGNED
from meshfl.protocol.records import ClusterEntry, Epoch, Version

# On field links, a choice wave and its labels add about 40% to the time to a first model up to
# this size. With 400,000 devices, they would double it.
MAX_FIELD_CHOICE_COUNT = 65_536
# A summary also has the signatures of devices outside the roster, and on imperfect links about 1%
# twice, after lost acknowledgments. They raise the counts while any device has no label.
MAX_SURPLUS_SHARE = 1 / 16


def has_first_choice_wave(head: Epoch, has_field_links: bool, is_ambiguous: bool) -> bool:
    """`is_ambiguous` means that the survey's summary does not determine the counts."""
    if has_field_links:
        return is_ambiguous and len(head.roster) <= MAX_FIELD_CHOICE_COUNT
    return is_ambiguous or len(head.roster) <= deferred_labels.MAX_LABELS_PER_EPOCH


def add_first_partition(
    record: ProposeRecord,
    head: Epoch,
    partition: bytes,
    survey: Survey,
    surveyed: AbstractBitMap,
    has_field_links: bool,
) -> ProposeRecord | None:
    """Return `record` with `partition`, or None if a choice wave must count the members."""
    assert survey.summary is not None
    counts, is_ambiguous = count_assignments(partition, survey.summary)
    surveyed = surveyed & record.roster
    surplus_count = sum(counts) + survey.missing_count + survey.pending_count - len(surveyed)
    is_ambiguous |= not 0 <= surplus_count <= MAX_SURPLUS_SHARE * len(surveyed)
    if has_first_choice_wave(head, has_field_links, is_ambiguous):
        return None
    rule = decode_partition(partition)
    counts[rule.cluster_ids.index(rule.get_largest_id())] += survey.missing_count
    return replace(
        record,
        partition=partition,
        clusters=tuple(map(ClusterEntry, map(Version, rule.cluster_ids), counts)),
        unsurveyed=b"",
        member_table=update_table(head, record.roster, {SELF_ASSIGNED: surveyed}),
    )
