"""Recounts each cluster's members from the devices' own commits, and checks the recorded counts.

A device whose cluster is unknown counts as an absent member of every cluster. No proposer can know
of a device's move before a collect wave hears it, so until then it counts in both clusters.

A device without a label cannot be subtracted from the cluster that counts it. So a count may have a
surplus: one for each such device that joins a cluster, is revoked, or cannot report its former
cluster in a repartition, and each that the first survey counted beyond the cluster's commits.
"""

from collections.abc import Iterator
from itertools import islice, pairwise
from typing import NamedTuple

from pyroaring import BitMap

from meshfl.checker.epochs import EpochLog
from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.verdict import Findings
from meshfl.protocol.history import Commit, HeadSummary, Propose
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.records import get_cluster_number

# A survey counts a subtree twice if the acknowledgment of its reply is lost.
MAX_SURVEY_SURPLUS_SHARE = 1 / 16


class ClusterRecount(NamedTuple):
    head: HeadSummary
    # The members of the parent epoch that voted for the record as confirmed devices.
    voters: BitMap
    # The devices that may be members, and the most that the record may count beyond them.
    member_count: int
    surplus: int
    # The other devices that neither voted nor have a label.
    silent_count: int
    # The other devices that have no label in the record.
    unlabeled_count: int


def recount_members(
    evidence: Evidence, log: EpochLog
) -> Iterator[tuple[Propose, list[ClusterRecount], int]]:
    """Yield each record but the first, its clusters, and the highest valid sum of their counts.

    A record has no clusters here if it has a new partition, or if its parent's history is lost.
    """
    all_voters = evidence.merge_voters("confirmed")
    # By cluster number, so that absent members stay counted across a rename.
    members: dict[str, BitMap] = {}
    known, surplus = BitMap(), 0
    for parent, record in pairwise(log.records.values()):
        current = {
            head.cluster_id: evidence.commits.devices.get(
                Commit(parent.epoch, parent.epoch_hash, head.cluster_id), BitMap()
            )
            for head in parent.heads
        }
        assigned, roster = BitMap().union(*current.values()), expand_ranges(parent.roster)
        voters, unlabeled = all_voters[record.epoch_hash], BitMap(decode_indexes(parent.unlabeled))
        reported = assigned & evidence.collected.get(record.epoch_hash, voters)
        known |= assigned & voters
        if not unlabeled:
            surplus = 0
        elif parent.epoch == 1:
            excess = max([0, *(h.member_count - len(current[h.cluster_id]) for h in parent.heads)])
            surplus = min(excess, int(MAX_SURVEY_SURPLUS_SHARE * len(unlabeled)))
        elif not members:
            # The events that caused a surplus are not in the history.
            surplus = len(roster)
        learners = list_learners(parent)
        former_members, members = members, {}
        for head in parent.heads:
            number = get_cluster_number(head.cluster_id)
            absent = (former_members.get(number, BitMap()) | expand_ranges(head.joiners)) - reported
            members[number] = (absent | current[head.cluster_id] - learners) & roster
        joining = _list_joiners(record) - _list_joiners(parent)
        # A device that restarted before its first commit reports the cluster of its signature.
        known -= unlabeled - decode_indexes(record.unlabeled) - assigned
        surplus += len(unlabeled & joining | (unlabeled - expand_ranges(record.roster)))
        if record.parent_hash != parent.epoch_hash:
            members, known, current, surplus = {}, BitMap(), {}, len(roster)
        elif record.partition_hash != parent.partition_hash:
            # A device may be counted in a cluster that it chose and never commits.
            known -= evidence.choosers.get(record.partition_hash, assigned)
            # The silent members of a cluster that ends are counted in its successor.
            ended = members.keys() - {get_cluster_number(head.cluster_id) for head in record.heads}
            known -= BitMap().union(*(members[number] for number in ended))
            current = {}
            surplus += len(unlabeled - (reported & decode_indexes(record.unlabeled)))
        recounts = []
        for head in (head for head in record.heads if head.cluster_id in current):
            possible = members[get_cluster_number(head.cluster_id)] | (roster - known - learners)
            silent_count = len(unlabeled - voters - possible)
            present = current[head.cluster_id] & voters - learners
            unlabeled_count = decode_indexes(record.unlabeled).difference_cardinality(possible)
            recounts.append(
                ClusterRecount(head, present, len(possible), surplus, silent_count, unlabeled_count)
            )
        yield record, recounts, _count_devices(record) + surplus * len(record.heads)


def _count_devices(record: Propose) -> int:
    """A joiner counts twice."""
    return len(expand_ranges(record.roster)) + len(_list_joiners(record))


def list_learners(record: Propose) -> BitMap:
    return BitMap().union(*(decode_indexes(head.learners) for head in record.heads))


def _list_joiners(record: Propose) -> BitMap:
    return BitMap().union(*(expand_ranges(head.joiners) for head in record.heads))


def check_member_counts(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    has_upper_bounds = any(not first.settings for first in islice(log.records.values(), 1))
    bounds: dict[str, int] = {}
    for record, recounts, max_total in recount_members(evidence, log):
        # Releases up to 0.3.0 recorded upper bounds, which stay until every device has a label.
        is_earlier_release = record.epoch_hash not in evidence.collected
        has_upper_bounds = has_upper_bounds and bool(record.unlabeled)
        has_upper_bounds |= is_earlier_release and not record.settings
        previous_bounds, bounds = bounds, {}
        if is_earlier_release:
            continue
        if has_upper_bounds:
            # Only a device without a label may count in every cluster.
            unlabeled_total = len(decode_indexes(record.unlabeled)) * (len(record.heads) - 1)
            max_total = max(max_total, _count_devices(record) + unlabeled_total)
        counts = [("all clusters", sum(head.member_count for head in record.heads), max_total)]
        for head, _, member_count, surplus, _, unlabeled_count in recounts:
            excess = max(surplus, unlabeled_count) if has_upper_bounds else surplus
            counts.append((head.cluster_id, head.member_count, member_count + excess))
        if has_upper_bounds:
            # Such a bound is at most the roster, and rises only by the cluster's joiners.
            bounds = {
                head.cluster_id: max(head.member_count, head.max_member_count or 0)
                for head in record.heads
            }
            size = len(expand_ranges(record.roster))
            counts += [
                (head.cluster_id, head.member_count, previous_bounds.get(head.cluster_id, size))
                for head in record.heads
            ]
        for name, recorded_count, max_count in counts:
            if recorded_count > max_count:
                message = (
                    f"epoch {record.epoch} counts {recorded_count:,} members of {name}, "
                    f"expected at most {max_count:,}"
                )
                entry = evidence.proposals.get_entry(record)
                findings.add_violation("liveness", "overcount", message, entry)
