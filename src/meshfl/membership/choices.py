"""The members of a new partition, from the wave in which the devices choose their clusters.

A device answers with its index, which gives it a label in the member table, or anonymously, which
gives it UNKNOWN. Either way, exactly one cluster counts it. A silent device stays counted in its
former cluster, which it holds until it returns, or if that ends, in its successor. A learner or a
provisional member always answers with its index.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.carry_over import list_successors
from meshfl.clustering.partition import decode_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.promises import merge_votes
from meshfl.consensus.quorum import VoterStatus, decode_vote_set, encode_vote
from meshfl.membership.locks import select_closed_ids, select_locked_ids
from meshfl.membership.member_entries import set_learners
from meshfl.membership.membership import Membership
from meshfl.membership.partition_ids import add_carried_devices
from meshfl.membership.table_updates import repartition_table, select_labeled
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.membership.wire.reports import ChoiceAnswer, Move
from meshfl.protocol.member_table import UNCOUNTED, UNKNOWN
from meshfl.protocol.records import ClusterEntry, Epoch, Version, decode_indexes, encode_indexes
from meshfl.protocol.votes import Votes

# On field links, a larger fleet answers anonymously. The labels of this one add up to 3 kB to the
# proposal, and those of 400,000 devices would add 130 kB.
MAX_FIELD_LABEL_COUNT = 8192


def is_choice_anonymous(roster: AbstractBitMap, has_field_links: bool) -> bool:
    return has_field_links and len(roster) > MAX_FIELD_LABEL_COUNT


def build_choice(
    membership: Membership, request: ChoiceRequest, head: Epoch, is_first_wave: bool
) -> ChoiceAnswer | None:
    """Return the device's own answer to `request`, which follows `head`.

    In a boot's first wave, it sends its index: an earlier boot may have chosen another cluster.
    """
    index = membership.index
    if not membership.is_signature_known or index in decode_indexes(request.excluded):
        return None
    cluster_index = membership.choose_cluster(head, request.partition)
    cluster_id = decode_partition(request.partition).cluster_ids[cluster_index]
    is_newcomer = cluster_id != membership.get_recorded_cluster(head)
    device = encode_vote(index, VoterStatus.CONFIRMED)
    # The record may not admit a device that is outside the roster.
    is_anonymous = request.is_anonymous and not is_first_wave and index in head.roster
    moves, former_id = None, None if membership.is_learner else membership.get_counted_cluster(head)
    if former_id:
        is_unlabeled = is_anonymous and head.get_label(index) == UNKNOWN
        moves = {(head.cluster_indexes[former_id], cluster_index, is_unlabeled): 1}
    own = {cluster_index: device}
    # As in a collect wave, no lock excludes a device that may be a member without knowing it.
    may_return = not membership.is_counted and head.get_label(index) == UNKNOWN
    is_closed = is_newcomer and cluster_id in select_closed_ids(head, request.partition)
    is_excluded = is_closed and not may_return
    if is_excluded and cluster_id != former_id:
        return ChoiceAnswer(Votes(device, 1, learners=own), None, moves)
    # A provisional member of a locked cluster stays one, so the cluster's majority does not shrink.
    if is_excluded or (is_newcomer and membership.signature is None):
        return ChoiceAnswer(Votes(device, 1, members=own, joiners=own), None, moves)
    if is_anonymous:
        return ChoiceAnswer(Votes(device, 1), {cluster_index: 1}, moves)
    return ChoiceAnswer(Votes(device, 1, members=own), None, moves)


def merge_choices(parts: Sequence[ChoiceAnswer], is_compact: bool = False) -> ChoiceAnswer:
    if len(parts) == 1:
        return parts[0]
    counts: Counter[int] = Counter()
    moves: Counter[Move] = Counter()
    for part in parts:
        counts.update(part.counts)
        moves.update(part.move_counts)
    votes = merge_votes((part.votes for part in parts), is_compact)
    return ChoiceAnswer(votes, dict(counts) or None, dict(moves) or None)


def apply_choices(
    record: ProposeRecord, head: Epoch, partition: bytes, choices: ChoiceAnswer
) -> ProposeRecord:
    """Return `record`, which has the clusters of `head`, with `partition` and its members."""
    heard = decode_vote_set(choices.votes.voters) & record.roster
    carried = BitMap()
    if head.partition:
        carried |= select_labeled(record.member_table, UNKNOWN) - heard
    successors = list_successors(
        head.partition, partition, select_locked_ids(record.clusters, record.policy)
    )
    cluster_ids = decode_partition(partition).cluster_ids
    identified = decode_vote_sets(choices.votes.members)
    learning, defaulting = map(decode_vote_sets, (choices.votes.learners, choices.votes.joiners))
    # Two boots of a device may have answered. The later label in `labeled` takes precedence.
    labeled = {UNCOUNTED: BitMap().union(*learning.values())} | identified
    table = repartition_table(record.member_table, successors, heard, labeled)
    unassigned = BitMap(select_labeled(table, UNCOUNTED)) & heard
    former_entries = {entry.head.cluster_id: entry for entry in record.clusters}
    unlabeled_counts: Counter[int] = Counter()
    for (old_index, _, is_unlabeled), move_count in (choices.move_counts or {}).items():
        unlabeled_counts[old_index] += is_unlabeled * move_count
    entries = []
    for index, cluster_id in enumerate(cluster_ids):
        former = former_entries.get(cluster_id, ClusterEntry(Version(cluster_id), 0))
        waiting, carried_count = BitMap(), 0
        learners = unassigned & learning.get(index, BitMap())
        unassigned -= learners
        provisional = BitMap(select_labeled(table, index)) & defaulting.get(index, BitMap())
        for old_index in (i for i, successor in enumerate(successors) if successor == index):
            waiting |= decode_indexes(record.clusters[old_index].joiners) - heard
            learners |= decode_indexes(record.clusters[old_index].learners) - heard
            provisional |= decode_indexes(record.clusters[old_index].provisional) - heard
            heard_count = unlabeled_counts[old_index]
            carried_count += max(0, _count_unlabeled_members(head, old_index) - heard_count)
        member_count = (
            len(select_labeled(table, index) | waiting)
            + (choices.counts or {}).get(index, 0)
            + min(carried_count, len(carried))
        )
        entry = ClusterEntry(
            former.head,
            member_count,
            validation_loss=former.validation_loss,
            best_hash=former.best_hash,
            joiners=encode_indexes(waiting),
            learners=former.learners,
            learner_floor=former.learner_floor,
            provisional=encode_indexes(provisional),
        )
        entries.append(set_learners(entry, learners, head))
    return replace(
        record,
        partition=add_carried_devices(partition, head.partition, carried),
        clusters=tuple(entries),
        unsurveyed=b"",
        member_table=table,
    )


def decode_vote_sets(vote_sets: Mapping[int, bytes] | None) -> dict[int, AbstractBitMap]:
    return {index: decode_vote_set(vote_set) for index, vote_set in (vote_sets or {}).items()}


def _count_unlabeled_members(head: Epoch, cluster_index: int) -> int:
    entry = head.record.clusters[cluster_index]
    known = select_labeled(head.member_table, cluster_index) | decode_indexes(entry.joiners)
    return entry.max_member_count - len(known)
