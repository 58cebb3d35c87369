"""Plans the first record of a generation, for a proposer and for `meshfl recover` on the disks.

The record keeps the assignment rule and the clusters of its roster, and continues no chain. For
example, "c1" at round 40 becomes "g6417d5ff-1" at round 0, which names the model of round 40.

A survivor whose cluster is not known becomes UNKNOWN, and joins again. Until then, each cluster
counts as many such devices as may be its members, so that no minority trains its first round.
"""

from collections.abc import Mapping

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.partition import decode_partition, rename_clusters
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.quorum import NO_DEVICES
from meshfl.membership.choices import decode_vote_sets
from meshfl.membership.member_entries import count_unlabeled_members
from meshfl.membership.table_updates import select_labeled, select_unlabeled, update_table
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.member_table import FORMER_MEMBER_OFFSET, UNCOUNTED, UNKNOWN, UNLABELED
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Epoch, Version
from meshfl.protocol.votes import Votes


def format_generation_prefix(region_prefix: str, random_hex: str) -> str:
    return f"{region_prefix}g{random_hex[:8]}-"


def decode_reports(votes: Votes) -> tuple[dict[int, AbstractBitMap], AbstractBitMap]:
    """Return the arguments `reported` and `defaulting` of plan_generation from a collect wave."""
    reported, requests = decode_vote_sets(votes.members), decode_vote_sets(votes.learners)
    return reported, BitMap().union(*(reported[i] & requests.get(i, NO_DEVICES) for i in reported))


def plan_generation(
    previous: Epoch,
    roster: AbstractBitMap,
    policy: Policy,
    prefix: str,
    reported: Mapping[int, AbstractBitMap] = {},
    defaulting: AbstractBitMap = NO_DEVICES,
) -> ProposeRecord:
    """`policy` names the clusters as `previous` does. Only its pending rollbacks are kept.

    `reported` has unlabeled devices of `previous` by cluster index. `defaulting` lack a signature.
    """
    partition = rename_clusters(previous.partition, prefix)
    cluster_ids, entries = decode_partition(partition).cluster_ids, previous.record.clusters
    new_ids = dict(zip(previous.cluster_indexes, cluster_ids, strict=True))
    provisional = BitMap(defaulting).union(*(decode_indexes(e.provisional) for e in entries))
    members = {
        index: decode_indexes(entry.joiners) | reported.get(index, NO_DEVICES)
        for index, entry in enumerate(entries)
    }
    known = [select_labeled(previous.member_table, index) | members[index] for index in members]
    table = update_table(previous, previous.roster, members)
    table = restrict_member_table(table, roster, provisional)
    unlabeled_count = len(select_unlabeled(table))
    clusters = tuple(
        ClusterEntry(
            _build_origin(cluster_ids[index], entry.head),
            table.count(index) + min(count_unlabeled_members(entry, known[index]), unlabeled_count),
            provisional=encode_indexes(select_labeled(table, index) & provisional),
        )
        for index, entry in enumerate(entries)
    )
    policy = replace(
        policy,
        freeze_exceptions=tuple(new_ids[key] for key in new_ids if key in policy.freeze_exceptions),
        rollbacks=tuple(
            replace(item, cluster_id=new_ids[item.cluster_id])
            for item in policy.rollbacks
            if item.state == "pending" and item.cluster_id in new_ids
        ),
    )
    return ProposeRecord(roster, partition, clusters, policy, member_table=table)


def _build_origin(cluster_id: str, head: Version) -> Version:
    parent_hash = head.record_hash if head.round else head.parent_hash
    return Version(cluster_id, model_hash=head.model_hash, parent_hash=parent_hash)


def restrict_member_table(
    table: bytes, roster: AbstractBitMap, provisional: AbstractBitMap = NO_DEVICES
) -> bytes:
    """Keep the labels of `roster`. Any other device is counted once it asks to join.

    Such a device keeps its former cluster, unless it was a `provisional` member.
    """

    def restrict_label(index: int, label: int) -> int:
        if label == UNCOUNTED or (index in provisional and index not in roster):
            return UNCOUNTED
        if label in UNLABELED:
            # Its disk may name the cluster of an epoch that the generation supersedes.
            return UNKNOWN if index in roster else UNCOUNTED
        return label % FORMER_MEMBER_OFFSET + (0 if index in roster else FORMER_MEMBER_OFFSET)

    labels = table.ljust(roster.max() + 1, bytes([UNCOUNTED]))
    return bytes(map(restrict_label, range(len(labels)), labels))
