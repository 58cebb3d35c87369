"""The members of a new partition, from the wave in which the devices choose their clusters.

Each device answers with its index, which gives it a label in the member table. A silent device
stays counted in its former cluster, which it holds until it returns, or if that ends, in its
successor.
"""

from collections.abc import Mapping

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.carry_over import list_successors
from meshfl.clustering.partition import decode_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.quorum import VoterStatus, decode_vote_set, encode_vote
from meshfl.membership.locks import select_closed_ids, select_locked_ids
from meshfl.membership.member_entries import count_unlabeled_members, set_learners
from meshfl.membership.membership import Membership
from meshfl.membership.table_updates import repartition_table, select_labeled, select_unlabeled
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.member_table import UNCOUNTED, UNLABELED
from meshfl.protocol.records import ClusterEntry, Epoch, Version
from meshfl.protocol.votes import Votes


def build_choice(
    membership: Membership, head: Epoch, partition: bytes, cluster_index: int
) -> Votes:
    """Return the answer of a device that has chosen `cluster_index` in the planned `partition`."""
    cluster_id = decode_partition(partition).cluster_ids[cluster_index]
    is_newcomer = cluster_id != membership.get_recorded_cluster(head)
    device = encode_vote(membership.index, VoterStatus.CONFIRMED)
    own = {cluster_index: device}
    # As in a collect wave, no lock excludes a device that may be a member without knowing it.
    may_return = not membership.is_counted and head.get_label(membership.index) in UNLABELED
    is_excluded = is_newcomer and cluster_id in select_closed_ids(head, partition)
    is_excluded &= not may_return
    former_id = None if membership.is_learner else membership.get_counted_cluster(head)
    if is_excluded and cluster_id != former_id:
        return Votes(device, 1, learners=own)
    # A provisional member of a locked cluster stays one, so the cluster's majority does not shrink.
    is_provisional = is_excluded or (is_newcomer and membership.signature is None)
    return Votes(device, 1, members=own, joiners=own if is_provisional else None)


def count_moves(table: bytes, former_count: int, choices: Votes) -> dict[tuple[int, int], int]:
    """Count the devices by their label in `table`, below `former_count`, and by their choice."""
    return {
        (former_index, index): select_labeled(table, former_index).intersection_cardinality(devices)
        for index, devices in decode_vote_sets(choices.members).items()
        for former_index in range(former_count)
    }


def apply_choices(
    record: ProposeRecord, head: Epoch, partition: bytes, choices: Votes
) -> ProposeRecord:
    """Return `record`, which has the clusters of `head`, with `partition` and its members."""
    heard = decode_vote_set(choices.voters) & record.roster
    successors = list_successors(
        head.partition, partition, select_locked_ids(record.clusters, record.policy)
    )
    cluster_ids = decode_partition(partition).cluster_ids
    identified = decode_vote_sets(choices.members)
    learning, defaulting = map(decode_vote_sets, (choices.learners, choices.joiners))
    # Two boots of a device may have answered. The later label in `labeled` takes precedence.
    labeled = {UNCOUNTED: BitMap().union(*learning.values())} | identified
    table = repartition_table(record.member_table, successors, heard, labeled)
    unassigned = BitMap(select_labeled(table, UNCOUNTED)) & heard
    former_entries = {entry.head.cluster_id: entry for entry in record.clusters}
    entries = []
    for index, cluster_id in enumerate(cluster_ids):
        former = former_entries.get(cluster_id, ClusterEntry(Version(cluster_id), 0))
        waiting, unlabeled_count = BitMap(), 0
        learners = unassigned & learning.get(index, BitMap())
        unassigned -= learners
        provisional = BitMap(select_labeled(table, index)) & defaulting.get(index, BitMap())
        for old_index in (i for i, successor in enumerate(successors) if successor == index):
            waiting |= decode_indexes(record.clusters[old_index].joiners) - heard
            learners |= decode_indexes(record.clusters[old_index].learners) - heard
            provisional |= decode_indexes(record.clusters[old_index].provisional) - heard
            unlabeled_count += count_unlabeled_members(
                record.clusters[old_index], select_labeled(record.member_table, old_index)
            )
        member_count = len(select_labeled(table, index) | waiting)
        member_count += min(unlabeled_count, len(select_unlabeled(table)))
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
        partition=partition,
        clusters=tuple(entries),
        unsurveyed=b"",
        member_table=table,
    )


def decode_vote_sets(vote_sets: Mapping[int, bytes] | None) -> dict[int, AbstractBitMap]:
    return {index: decode_vote_set(vote_set) for index, vote_set in (vote_sets or {}).items()}
